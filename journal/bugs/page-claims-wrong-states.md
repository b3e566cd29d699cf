# The volunteer page showed states and figures that were not true

**Found by** a review of the page in a browser.

**Symptom.** It said "Nobody needs your connection" for up to 61 s of an outage. A second tab showed 669 Mb/s, and claimed to help before it had loaded. Connections were counted as people, "Nothing is shared" showed while a widget relayed, and the widget's limits hid its consent text.

**Cause.** The page knew only of its own dials, a new tab took the leader's total for one second's traffic, and it kept the last status of a closed tab.

**Fix.** See [page-states.md](../page-states.md). Brokers report missing bridges in each poll's reply, and a new leader announces `starting`.

**Test.** `TestIdlePageReportsPausedBridges`, `TestFullPageReportsPausedBridges`, `TestOtherTabsShowOnlyWhatTheRunningCoreDoes`, `TestWidgetWarnsAndFitsAPhone`, `TestPageBehindTheWidgetsLinkSpeaksOnlyOfItselfAndWarnsBesideTheSwitch`.
