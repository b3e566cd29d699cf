# A test of `status` expected a session that the client may end

**Found by** CI, on a machine with a load average of over 100.

**Symptom.** `TestApplicationsWorkAndNothingRecordsUsersOrDestinations` waited 90 s for `pathfrost status` to show one session.

**Cause.** The test was wrong. Stalls made the client take three of the only relay's four slots, so slots were scarce, and the client ended its session 2 s after its last
connection, as [its policy](../../docs/client-policy.md) says. The test read the status about 15 s later.

**Fix.** The test holds a download open until it has read the status. It expects the same output.

**Failure rate.** Once in CI. On two shared cores, 0 of 12 runs before the fix and 0 of 12 after it; the cause is taken from the failed run's log.
