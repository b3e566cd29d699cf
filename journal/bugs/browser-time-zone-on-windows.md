# Chrome and Edge on Windows reveal the time zone

**Found by** a code review.

**Symptom.** Sites in the protected window can read the user's time zone, and so the country.

**Cause.** On Windows, Chromium takes the zone from the system and ignores `TZ`.

**Fix.** [An override over a debugging pipe](../chromium-time-zone.md), which leaves short gaps. Firefox is selected whenever it is installed, and the page and `pathfrost browser` warn otherwise. Refusing Chrome and Edge was rejected:
a user who has only Edge would enter the proxy in the ordinary window, which reveals the real address too.

**Test.** `TestChromiumThatIgnoresTZShowsUTCInEveryTarget`, on Linux. `TestChromiumThatIgnoresTZShowsUTCWhileATabLeaves` shows the gaps there, and is expected to fail.
