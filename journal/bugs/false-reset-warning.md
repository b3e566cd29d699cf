# A warning named resets that had not happened

**Found by** an independent test of the operator's tools.

**Symptom.** In an upgrade or a drain, clients logged that open connections were reset although every stream had completed.

**Cause.** The bridge closes a session as its last stream ends, and the client took any stream of the last 2 s for an open one.

**Fix.** The session counts the streams that its end cuts short, and the warning needs one.

**Test.** `TestOnlyStreamsThatWereCutShortCountAsBroken`.
