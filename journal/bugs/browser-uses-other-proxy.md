# The protected browser used any program on port 1080

**Found by** a code review.

**Symptom.** `pathfrost browser` sent its pages to `ssh -D 1080`. Edge kept history, and both browsers revealed the time zone.

**Cause.** The command checked only that the port was open, and passed no private flag that Edge reads and no time zone.

**Fix.** The browser has a port of its own, which must prove a secret from the state directory. [browser-leaks.md](../browser-leaks.md) has the rejected options.
Chrome and Edge on Windows still reveal the time zone: they read no variable, flag or policy for it. Edge has never been run.

**Test.** `TestBrowserFindsOnlyTheClientOfItsStateDirectory`, `TestBrowserThatOutlivesTheClientUsesNoOtherProgram`, `TestDocumentedBrowserSetupsLeakNothing`.
