# Idle connections from many prefixes filled a front or probe

**Found by** a code review.

**Symptom.** At the limit on connections, every new one was closed for up to five minutes, although the others carried no request.

**Cause.** Only a prefix with over 1/64 of the limit gave way.

**Fix.** A new connection replaces the one that has been without a request the longest, if that is at least 5 s.

**Test.** `TestIdleConnectionGivesWayButOneWithARequestDoesNot`.
