# Open: the two pages show some outdated or wrong text

**Found by** an independent tester of the pages, in real browsers. No fix has been tried. Three cases have a test, which is expected to fail.

| Page | Steps | Symptom | Test |
|---|---|---|---|
| Status | Another program takes the port for phones | The advice is a new password, whose button is hidden. Deleting `sharing.json` helps | `TestStatusPageOffersAWayOutIfTheSharingPortIsTaken` |
| Status | With two tabs, the network changes, and one tab turns sharing on again | The other still says that sharing has turned off | |
| Status | With two networks, choose the second, and switch off and on | It shares on the default network | |
| Status | Run the check on the standby, and let relays return | The old failure stays beside "Volunteers in use 1" | |
| Status | In Persian, with a damaged `sharing.json` | The only remedy is in English | |
| Status | Save a URL as a direct route | The parser's advice does not reach the page | |
| Volunteer | Set equal hours | It relays all day, and does not say so | `TestPageSaysThatEqualHoursMeanTheWholeDay` |
| Volunteer | Stay idle while the hours end | "Ready to help" stays for 60 to 75 s, because the poll loop calls `OnChange` after its sleep | `TestIdleRelayReportsTheEndOfItsHoursInTime` |
| Volunteer | The host hangs on `core/wasm_exec.js`, or on `core/relay.bin` | "Starting" stays without end, or for 120 s | |
| Volunteer | Embed the widget with `allow-same-origin`, and set hours on the page | The widget obeys hours that it does not show | |
| Volunteer | Open "Your limits" at 1,280 or 390 px; embed it in Persian at 250 px | "Until" is on another row than its start; the footer's links overlap | |
