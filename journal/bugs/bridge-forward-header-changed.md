# Bridges of 0.2.0 and 0.3.0 could not forward to each other

**Found by** an independent test of the core.

**Symptom.** During the documented upgrade, a chat whose relay landed on a bridge of the other release was reset after 60 s.

**Cause.** The forwarding header was the match token's Go struct, written as it is. A new field of that struct moved the channel number by
one byte.

**Fix.** The header has its own wire type, with the new field optional and last.

**Test.** `TestHeaderExtendsThatOfTheFirstRelease`.
