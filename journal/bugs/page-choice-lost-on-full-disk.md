# On a full disk the volunteer page said that "off" was remembered

**Found by** an independent test of the volunteer page.

**Symptom.** If the disk stayed full until the browser exited, the relay started again at the next visit, in both browsers.

**Cause.** `localStorage` reports no failed commit. The page ignored the result of its copy in IndexedDB, and did not wait for that commit.

**Fix.** It waits for the commit, shows a failure, and retries every 5 s. The text for blocked storage was not reused: it says that the choice ends with the page, but an earlier "on" stays.
A page cannot save anything on a disk that stays full.

**Cost.** A browser with `localStorage` and no IndexedDB shows the warning after each choice, although it usually remembers it.

**Test.** `TestFailedSaveOfTheChoiceIsShownAndRetried` (tag `lab`).
