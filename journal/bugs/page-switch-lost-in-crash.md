# A page that was switched off relayed again after a crash

**Found by** an independent test of the volunteer page.

**Symptom.** Chromium was killed 20 s after the switch was turned off. At the next start the page relayed without a click, and had forgotten most of the day's count.

**Cause.** Chromium delays the commits of `localStorage` for a page that writes often.

**Fix.** Each write also goes to IndexedDB with strict durability, with a revision. At load the newer of the two counts. `localStorage` stays, since
`pagehide` needs a synchronous write and other tabs need its events.

**Cost.** About one synchronous disk write a second while the page relays.

**Test.** `TestSwitchingOffAndTotalsSurviveALostCommit`.
