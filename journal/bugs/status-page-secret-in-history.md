# The status page's secret is in the usual browser's history

**Found by** a code review.

**Symptom.** The page's URL, with the secret in its fragment, may be recorded before the page removes it from the address bar.

**Cause.** `status.html` redirects to that URL.

**Fix.** None; no misuse was found by reading. The secret ends with the process, works only on loopback and is refused with another `Origin`,
and whoever can read the user's history files can also read `status.html`. The history also shows that Pathfrost was used, which the user's guide now says.

**Test.** `TestAPINeedsHostOriginAndSecret`, `TestLaunchFileIsPrivateAndIdentifiesItsServer`.
