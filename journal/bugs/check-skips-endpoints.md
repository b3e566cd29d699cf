# `check` passed dead endpoints and untested canaries

**Found by** an independent test of the operator's tools.

**Symptom.** It exited 0 with every `browser_url` dead, with a dead signed address of a `relay_url` or a STUN server, and with canaries that
no bridge had reached.

**Cause.** It tested only `url` and `relay_url`, and only the addresses of a front's `url`. It read the exit's health once, which is good
until a test fails.

**Fix.** It tests each `browser_url` and every signed address, and reads the exit's health again after 20 s.

**Test.** `TestCheckFailsOnEachDeadBrowserURLAndSignedAddress`, `TestCheckWaitsForTheFirstTestOfTheCanaries`.
