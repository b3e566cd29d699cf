# The volunteer page hid failures, and the widget's link did nothing

| Symptom | Cause | Fix |
|---|---|---|
| With every server hanging, the page said "Starting" for 73 of 80 s | Each retry drew that state, and a hanging retry lasts 20 s | The last failure stays until the core runs |
| A second tab could not take over while only the page's host hung | It fetched the core and the timer worker only once it had the lock | Every tab that is switched on fetches both at once |
| With storage blocked, the widget was 308-339 px high in a frame of 290 | The consent's warning and the totals stayed beside the storage note and a long state | The warning shows only while the switch is off, and the totals not in a warning state |
| With the documented `sandbox` value, "How Pathfrost works" did nothing | The value lacked `allow-popups` | If no tab opens, the full page replaces the widget. A change to the manual alone would have left existing sites broken |

`TestOtherTabsShowOnlyWhatTheRunningCoreDoes` paused the page's host to keep other tabs from loading the core, which the second fix
defeats. It now withholds the core from them from the start, and asserts the same states.
