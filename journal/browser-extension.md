# The browser extension

## Problem

Pages supply 0.4% of Snowflake's volunteers, and its extension 80%. Pathfrost had only the page. An extension must relay with no tab open, need no host permission,
send no identifier, and return by itself after a failure. Figures are from Chromium 156 and Firefox ESR 153, headless, on two cores of a busy host (load average up to 190).

## Where the relay runs

A prototype added four files to the exported site, patched it with `sed`, and had 1.4 MB. Each check verified 50 MB on loopback.

| Check | Chromium, V3 offscreen document | Firefox, V2 persistent page | Firefox, V3 event page |
|---|---|---|---|
| After consent | Passed | Passed | Failed: the page ends 30 s after its last extension event |
| After 100 s idle, and after a restart | Passed | Passed | |
| After SIGKILL of its renderer | No relay within 75 s, despite an alarm | | |

Chromium's service worker has no `RTCPeerConnection`. So Chromium gets an offscreen document, and Firefox Manifest V2.

## The identifier

The first guess was that an empty `site` keeps Firefox's installation UUID off the wire. It does not: `fetch` and `WebSocket` in the background page send `Origin: moz-extension://UUID`.

| Option | Result |
|---|---|
| Remove the header with `webRequest` | Needs a host permission. Not tried |
| Forward only `fetch` and `WebSocket` to a sandboxed frame | Adds a message for each relayed packet. Not tried |
| Run the core in `<iframe sandbox="allow-scripts">` | Both send `Origin: null`, and WebRTC works. A module script did not load, and a `Worker` failed |
| The same, with the modules in `web_accessible_resources` and the timer worker in the parent | Works in both browsers. **Chosen** |

The page's code needed no extension mode. With an opaque origin `storage.js` already keeps its values in memory and reports an empty site, and `Runner` takes no lock.
The parent sends the saved values in, and saves what the frame reports. The page gained `setWorkerPort` and `classifyState`, and its start and stop rules moved to `control.js`, which both use.
Turning the switch off removes the frame, which frees the core's memory and forgets at most the last second of usage.

Chromium's entry in `web_accessible_resources` has an empty `matches`. The extension's own frame can load the files, and a web page cannot, so sites cannot detect a volunteer that way.
The test records every request at proxies in front of the front, the bridges and the probe, and requires `Origin: null` and no UUID.

## Failures

`ExtensionService::OnExtensionHostRenderProcessGone` terminates a whole Chromium extension when its offscreen document's process dies, and restarts only policy-installed and component extensions.
No alarm can help, so the prototype's alarm and its permission are gone. A manifest `sandbox` page does get a process of its own (58 MB of anonymous memory, beside the extension's 34 MB).
No event reports that process's death, so the parent pings the frame and replaces it after 5 unanswered pings. The table below is for a ping every 3 s, which left no margin on a busy host. It is now 2 s. It counts pings instead of time, so that waking from sleep replaces nothing.

| Fault | Time until a client's download completed |
|---|---|
| Chromium, SIGKILL of the frame's renderer | 19.3 and 19.8 s; 26.6 and 30.0 s with five browsers on the two cores |
| Chromium, SIGKILL of the extension's renderer | **None within 90 s.** It needs a reload or a browser restart |
| Firefox, SIGKILL of the extension process, which also holds the frame | 2.6 and 2.7 s; 4.3 and 7.3 s with five browsers. Firefox restarts the process itself |
| SIGSTOP of the whole browser for 35 s, as a model of sleep | 0.4 s (Chromium) and 0.8 s (Firefox) after SIGCONT; one run each |

The remaining Chromium case is a limit. That process runs no WebAssembly and handles no peer's data, but the system can still kill it when memory is short.
A second reading of Chromium's source looked for any way back:

| Idea | Why not |
|---|---|
| Keep only the service worker in the extension's process, and make the offscreen document a sandboxed page | `ExtensionHost::PrimaryMainFrameRenderProcessGone` fires for whichever process holds the document. The fatal process would only have another name |
| Let something reload the extension | `ReloadIfTerminated` does that when a frame of the extension is created. No code of the extension survives to create one |
| Run the relay in a pinned tab or a minimized window | A tab's crash does not terminate the extension, but then a tab is open |
| Hold a hidden web page with `identity.launchWebAuthFlow` | It would run remote code through a sign-in API, which a store would refuse |

Only an installation by enterprise policy is restarted by the browser. That was not tested.

## A volunteer page beside the extension

The archive has none of the site's pages and the popup creates no `Runner`, so the extension never runs two relays. The operator's page has another origin, and shares no lock with it.

| Option | Why not |
|---|---|
| A content script on the page | It is a host permission |
| `externally_connectable` | Firefox lacks it for web pages, and the export does not know the page's origin |
| The page asks for a web-accessible file | Needs Firefox's UUID, and lets sites detect volunteers |
| The broker refuses a second relay at one address | It cannot tell one browser from two behind one router |

The first version therefore only told volunteers to use one of the two. Now the extension blocks one request of the page, by a `declarativeNetRequest` rule, which needs no host permission in either browser.

- The page requests its own icon with the fragment `#pathfrost-extension` every 2 s. Both browsers match rules against the fragment, but the cache and the server never see it. A failure counts only if the plain icon loads and the marked one then fails again.
- The rule names the operator's hosts as initiators, so the export needs them. Without that, any site could make the request and detect a volunteer.
- The page yields, since the extension outlasts it. The extension waits 4 s after it enables the rule. The browser keeps the rule across restarts, and drops it with a crashed or removed extension, so an open page then takes over.
- The cost is the install warning "Block content on any page". The `tabs` permission would also do, but it shows the extension every address that the volunteer visits.

A frame of the page's origin inside the extension was rejected by reading: both browsers partition its locks and storage.

## Not tested

Store review, signing and an update delivered by a store (the test replaces the archive between two starts), the toolbar's popup window (the test opens its page in a tab; [one run](sources-and-upgrade.md) opened it), real system sleep, and throughput.
The manifest declares `data_collection_permissions: none`, since the extension sends nothing about its user; peers and servers do see its address, as the consent text says.
Mozilla's addons-linter 10.14 reports no error and three warnings: the minimum version on Android, Chromium's unused service worker, and the dynamic import in `modules.js`.
