# A client can aim a relay's checks at a third party

**Found by** a code review.

**Symptom.** Each of an offer's six candidates gets about 50 small packets, whoever has that address.

**Cause.** Only guesses need a proof of the address.

**Fix.** A native relay doubles the interval between checks to an address that has sent none, which leaves 8 of about 65. A page cannot slow its browser's checks.
None at all is impossible, since the first check opens the relay's NAT. Ports below 1,024 and the relay's own network are excluded. A proof for every candidate would fail wherever the probes are blocked, and the address
that the front saw is not the client's if it uses a proxy, or IPv6 for only one of the two.

**Test.** `TestAnswererSendsFewChecksToAnAddressThatSendsNone`.
