# The lab excused breaks that the promises forbid

**Found by** an independent test of the broker, and a code review.

**Symptom.** A run in which a block of 45 s broke all 16 streams reported 0 violations. The promise check `crowd` accepted every open that was refused after 75 s.

**Cause.** The lab asked only whether the last byte was 58 s old, which is true of every session that fails to resume.

**Fix.** The lab records each disconnection, and excuses a break only if they join to 58 s, with 5 s for recovery included. `crowd` excuses a refusal only if no other stream shows that the client had a relay meanwhile.

**Test.** `TestCheck`, `TestShortageChecksFail`.
