# Failures that locked nobody out sent names to public resolvers

**Found by** an independent tester of [an earlier fix](known-address-locks-out.md), in two forms, each 2 of 2. The release had neither.

**Symptom.** With UDP blocked and true DNS, a connected client sent 12 plain queries for the operator's STUN servers to 8.8.8.8 in a minute. Two restarts of the fronts, of 4 s each and 40 s apart, sent 6 for a front.

**Cause.** Every failed race counted, and only a success of the same host ended the count. A front that was not dialed again, since another worked, had thus "failed for 20 s".

**Fix.** Only fronts' races count. A sealed reply or a connection from any front clears all failures, also those of races in progress. A connection to a demoted address, or [to a front whose requests fail](failing-front-stops-the-lookups.md), does not, since such a server connects and never replies.
Clearing only at a sealed reply was tried first, and still failed the second form in one run of two, probably because the client had reconnected only its standby.

**Test.** `TestFailuresThatLockNobodyOutReachNoFallbackServer`, `TestKnownAddressIsDistrustedOnlyWhileNoFrontReplies`.

**Cost.** As in the release, a STUN server that has moved is not found if the system's resolver keeps giving its old address.
