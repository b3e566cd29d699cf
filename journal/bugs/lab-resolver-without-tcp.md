# The lab's resolver served only UDP

**Symptom.** With `dns: true`, clients behind `nat: blocked` did not connect in 40 s. Their logs said `system DNS over TCP: did not answer`.
Behind a censor rule with `except_dns` they connected in 0.85 s.

**Cause.** The lab, not the product. That router drops UDP to the resolver too. The client fell back to DNS over TCP as designed, and neither the stub nor the resolver listened on TCP.

**Fix.** Both serve TCP, as RFC 7766 requires, and forward a query by the protocol on which it came. Poisoning applies to both protocols.
Such a client now has its first byte after 4.4 s. About 3 s of that are the turns of the system's resolver and of the public servers, which the lab lacks. Later starts use the saved address.

**Test.** `TestHostWithoutUDPResolvesNamesOverTCP` and `regression/dns-without-udp.yaml`.
