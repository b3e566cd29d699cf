# A widget that cannot see its site ignored its limits in a second tab

**Found by** an independent test of the volunteer page.

**Symptom.** With `referrerpolicy="no-referrer"` in Firefox, a widget set to 1 client showed 3, and its switch stopped nothing.

**Cause.** Its settings were private to the tab, but it shared the lock and showed the relay of the first tab.

**Fix.** A tab that cannot store its settings uses neither the lock nor the channel.

**Test.** `TestWidgetWithPrivateSettingsRunsItsOwnRelay`.
