# A page avoided an older bridge for longer than a session lives

**Found by** an independent test of the relays.

**Symptom.** With a bridge that does not answer `HEAD /v1/carrier`, 8 s of refused WebSockets reset a chat whose only relay was a page.

**Cause.** For 70 s after a failed WebSocket, the page opened another only after that request had succeeded.

**Fix.** Three dials, 15 s apart, go ahead although the check fails. Dials at that interval without end were rejected: in a long outage they would
again raise Firefox's delay to 60 s. After the third, the pause of 70 s lets Firefox forget them.

**Cost.** With such a bridge a short outage stalls for at least 15 s, and one of over 45 s can still break streams, so upgrade bridges first.

**Test.** `TestBridgeThatFailsEveryCheckGetsAFewDials`.
