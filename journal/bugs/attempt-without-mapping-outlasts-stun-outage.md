# An attempt without a mapping outlasted a STUN outage, and sessions broke

**Found by** an independent test that checked clients' histories under faults.

**Symptom.** The only probe was down from 10 s to 55 s, and the port-restricted relays restarted at 12 s. The streams of 5 to 8 of 12
clients broke at 74 s, although relays had been reachable for 19 s. 0.2.0 lost none.

**Cause.** A client whose session awaits a resume keeps sending offers without a mapping, because an open relay may take one. No attempt
starts beside such a match, and the client polled STUN only until the broker answered. An attempt that began just before the end of the
outage therefore ran to its timeout, which was 20 s instead of 8 s. The likely reason for the longer timeout, not confirmed, is a STUN
transaction that spanned the end of the outage and counted as a round trip of seconds.

**Fix.** `connectOffer` polls STUN while an offer without a mapping connects. If a server answers before hole punching has succeeded, the
attempt fails, and the policy sends a new offer at once. Allowing parallel attempts was rejected: under a block of all UDP, each client
would hold four slots instead of one.

**Cost.** STUN queries about once a second during such an attempt. An attempt that was about to succeed when STUN returned is repeated.

**Test.** `TestUnansweredAttemptWithoutMappingEndsWithTheSTUNOutage` and `TestAnsweredAttemptWithoutMappingOutlastsTheSTUNOutage` in
`internal/client/rendezvous`.
