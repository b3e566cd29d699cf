# Tunneled DNS denied names that are no host names

**Found by** an independent test of the client.

**Symptom.** Under `--tun`, existing names with a space, `+`, `=`, `@`, `/` or `*`, as DNS-SD and SPF use them, got NXDOMAIN in 24 of 24 queries.

**Cause.** `Exit.Lookup` applied the rule for host names, and asked no name server.

**Fix.** A lookup accepts any byte in a label but [a dot](dns-dot-in-label.md), and lowers only ASCII letters. The deny list and the hidden zones apply as before. Dials still need a host name.

**Cost.** None.

**Test.** `TestLookupAsksForNamesThatAreNoHostNames`.
