# A tab of 0.3.2 ignores and erases the hours

**Found by** an independent tester of volunteer relays. **Open.**

**Symptom.** A tab that was opened before the site's update from 0.3.2 holds the lock, and relays outside the hours that a new tab has set. A change of any setting
in the old tab resets the hours (Chromium and Firefox, once each).

**Cause.** Both releases use one lock and one settings key, and the old page drops the fields that it does not know.

**Options.** None was built, because each is code only for a page older than 0.4.0, whose tabs are not affected.

| Option | Drawback |
|---|---|
| Keep the hours under their own key | Needs a migration, and the old tab still relays outside them |
| The new tab steals the lock | The old tab takes it back when the new one closes |
| Move the settings to a new key, and switch the old one off | Open tabs of 0.4.0 stop too |

**Test.** `TestHoursSurviveATabOfAReleaseWithoutThem` is expected to fail. It imitates the old tab's write, and shows only the erasure.
