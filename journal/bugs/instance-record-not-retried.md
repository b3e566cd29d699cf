# `pathfrost browser` did not find a client that had started on a full disk

**Found by** a code review, and then shown on a full `tmpfs`.

**Symptom.** After space was free again, `pathfrost browser` said that no client was running, until the client was restarted.

**Cause.** The client wrote its record once. After a failure it also closed the browser's port, which a window from before its start needs.

**Fix.** The port stays open, and the write is repeated each second, as that of the status page's file is.

**Test.** `TestFailedSaveOfTheInstanceRecordIsRetried`.
