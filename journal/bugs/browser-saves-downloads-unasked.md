# A page in the protected Firefox saved files without a click

**Found by** an independent test of the protected browser.

**Symptom.** A page or frame started a download, and the file stayed in `~/Downloads` after Firefox had quit. A click on it in the downloads
panel opened it in the user's ordinary browser, which showed the site the user's address.

**Cause.** By default Firefox saves a download without a prompt.

**Fix.** The profile makes Firefox ask first, keep the file in the temporary directory until then, and show a PDF attachment in the tab.
Turning off `browser.download.useDownloadDir` was not enough: PDF, WebP and AVIF files were still saved. A program with which the user opens a
saved file is beyond the profile's control, and the manual says so. [A crash still left pending files](browser-crash-leaves-pending-downloads.md).

**Cost.** One prompt for each download.

**Test.** `TestCrashedBrowserLeavesNoTraceOfAnyWindow` (tag `lab`) loads four types of attachment in frames. Without the fix all four are saved.
