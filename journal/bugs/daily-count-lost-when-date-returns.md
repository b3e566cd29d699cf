# The daily count was lost when the date went back and returned

**Found by** an independent test of the relays.

**Symptom.** A relay that ran once with an earlier date, as a host without a clock battery does at boot, counted from zero when the date was corrected.

**Cause.** The count took the earlier date, so its own date then looked like a new day.

**Fix.** The usage keeps the date that it came back from, in an optional field, and reaching exactly that date starts no new count. Never lowering the date was
rejected: one wrong date in the future would stop the daily resets.

**Test.** `TestDailyCountStaysWhenTheDateReturns`.
