# An exclusion missed a relay that polled from its other address

**Found by** an independent test of brokers and fronts.

**Symptom.** A dual-stack relay whose IPv4 prefix was excluded went on carrying users, because it polled over IPv6. An excluded IPv6 prefix never applied to a relay that polled over IPv4.

**Cause.** A poll was checked only by its source. The credential had just a hash of the proven prefix, and nothing checked the addresses that clients connect to.

**Fix.** Each poll is checked by its source, the proven address in the credential, the public addresses that the relay has gathered, and its answers' candidates. An excluded relay's answers count as declined. Prefixes in IPv4-mapped form now match, as do NAT64 and 6to4 sources.

**Cost.** A poll has an optional list of addresses. An older relay that is excluded only by an address it gathered still sees one offer after each retry hint.

**Test.** `TestLaterExclusionCoversEveryAddressOfARelay`, `TestAnswerWithAnExcludedCandidateReachesNoClient`.
