# A front listed a directory named index.html

**Found by** a code review.

**Symptom.** If a site's directory had a subdirectory named `index.html`, a request for it returned that subdirectory's listing.

**Cause.** The check for an index page accepted a directory.

**Fix.** It requires a file.

**Test.** `TestSiteDirectoryHidesListingsAndDotFiles`.
