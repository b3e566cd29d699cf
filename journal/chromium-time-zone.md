# Chromium's time zone on Windows

## Problem

On Windows, Chromium ignores `TZ`, so every site could read the user's zone. The only other override is `Emulation.setTimezoneOverride`, which needs a debugger for the browser's whole life.

## Experiment

Debian's Chromium 156 ran in Tehran's zone with `--remote-debugging-pipe`. Each new target waited for the override.

| Case | Result |
|---|---|
| First page, new tabs, a cross-site navigation, cross-site and sandboxed frames, dedicated, shared and service workers | UTC |
| A page polls while the tab that opened it closes, and the override is sent again at once | The real zone for 13 ms |
| `navigator.webdriver` | `true`, until `--disable-blink-features=AutomationControlled` |
| The pipe closes | The browser exits |

The override belongs to a renderer, and the first target that sets it holds it. When that one closes or navigates to another renderer, the others return to the real zone.
A navigation has no event that follows the release, so the override is also repeated twice a second.

## Options

| Option | Verdict |
|---|---|
| The pipe on all systems, as one mechanism | Rejected. It would add those gaps where `TZ` has none, and end the browser with its parent |
| The pipe on Windows only (chosen) | A page that reads the zone as it loads gets UTC. One that waits for a gap does not, so the warning stays |
| The switch `--time-zone-for-testing=UTC` | No effect: a page on Linux still read Tehran's offset |
| Nothing | Every page gets the real zone |

The Windows handles follow Chromium's `--remote-debugging-io-pipes`. They compile, but nothing was run on Windows.
