# `pathfrost --link` was ignored while the page ran

**Found by** a code review.

**Symptom.** The page opened with the old link, and nothing said so.

**Cause.** The second process only opened the page.

**Fix.** It sends the link to the first. Another operator's link is refused with advice, because only the page can ask before connections break.

**Test.** `TestLinkOfASecondStartReachesTheRunningDesktop`.
