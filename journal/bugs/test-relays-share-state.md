# Test relays shared the user's state directory

**Found by** repeated runs of the client's tests.

**Symptom.** The goroutine leak check failed in 4 of 9 runs, on a relay that was still saving its link.

**Cause.** An empty `state_directory` selects a relay's default one. Every test's relays therefore added their links to the same directory, and each save waited for its lock and read them all.

**Fix.** Each relay of `clienttest` has a temporary directory. A relay now also waits for its last save, which is a separate change. Ten runs with both passed.

**Test.** The leak check of package `client`.
