# A POST was executed twice

**Found by** an independent tester of the connectors.

**Symptom.** curl fetched from one host and posted to another, on one connection to the proxy. After the origin had executed the POST, the bridge crashed (3 of 3 runs) or the origin closed (5 of 5). curl repeated it and exited with 0. Over direct TCP and SOCKS5 it reported the failure.

**Cause.** Applications repeat a request if a reused connection ends before any byte of a response. The connection to the proxy was reused, although the one to the origin was new.
The same mistake was in two more places, where the proxy held the only bytes of a response: a head that was cut by a reset, and a withheld early response.

**Fix.** In all three the application gets a 502 without a length, and a reset 1 s later. A complete 502 would let curl exit with 0. A request on a reused stream still sees a bare close, as over direct TCP: a 502 there would fail every request that races an idle origin's close.

**Cost.** A `GET` in those cases is not repeated either, and the reset is 1 s late.

**Test.** `TestCutResponseHeadEndsInStatus502AndAReset`, `TestHTTPOutcomeIsThatOfDirectTCPOrAnError`.
