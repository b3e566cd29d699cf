# Firefox's backup checked the wrong address

**Found by** an independent tester of volunteer relays. **Open** for one case.

**Symptom.** With the front blocked, an outage of 40 s broke the chat of a client whose carrier used IPv6 or the deferred candidate (4 of 4).

**Cause.** Firefox has no `getSelectedCandidatePair`, so the backup checked the offer's first candidate, and the volunteer's router dropped the client's checks.

**Fix.** The relay takes the address of the selected pair from `getStats`. The tester's IPv6 case then passed, and so did the deferred candidate in an outage beyond the router.

**Still open.** If the outage is between the client and its own router, and that router changes ports on a collision, the backup's checks reach the router first.
The client's checks then leave from another port, which the volunteer's router drops. The relay cannot defer its checks, since it does not know when the outage ends.
The client could hold a mapping towards the backup's port in advance. That mapping expires after 30 s, about when Firefox starts the backup, so it would take a packet
every second and still lose some races. It was not built.

**Test.** `TestFirefoxBackupChecksTheCandidateInUse`. `TestFirefoxBackupOutlastsALANOutageBehindACollidingRouter` is expected to fail.
