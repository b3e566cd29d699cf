# A Firefox relay returns late from an outage

**Found by** an independent test of the core.

**Symptom.** The only relay, a Firefox page, polled again 19-29 s after outages of 40-52 s. An outage of 45 s broke its users' streams in 4 of 4 runs.
Chromium returned after 4 s and a native relay after 1 s, and neither broke a stream. All runs had one front.

**Cause.** Aborting a fetch resets only its HTTP/2 stream. Firefox 153 sends the next fetch on the same connection, whose ends are both in TCP's retransmission backoff.
A packet capture of an outage from 15 s to 60 s shows:

| Time | Event |
|---|---|
| 14.5 s | The page reads its last reply, and polls |
| 15.8 s | The front's reply is lost. Its last retransmissions are at 47.6 and 80.9 s |
| 42.5 s | The page aborts the poll, and sends the next on the same connection. Its last retransmissions are at 58.4 and 74.3 s |
| 80.8 s | Firefox closes the connection, 66 s after its last read, and opens another, which works at once |

**Attempts.** Each option was set on the fetch that followed an aborted one, against a server that had stopped writing on the first connection.

| Option | Result |
|---|---|
| `cache: "reload"` or `"no-store"`, `keepalive`, `priority: "high"`, `mode: "no-cors"`, `credentials: "same-origin"` | The same connection |
| `credentials: "include"` | A new connection. Rejected: it sends the volunteer's cookies to the front, and a page cannot read such a reply with `Access-Control-Allow-Origin: *`, which every front sends |

A shorter timeout cannot help, since three aborted requests in a row used the same connection.

A second attempt looked for another key of Firefox's connection pool. A server with a trusted certificate recorded the source port of each request.

| Request | Result |
|---|---|
| From a `blob:` or `data:` worker, a shared worker, a sandboxed frame or a `data:` frame | The same connection |
| To the host name with a final dot | Go's TLS server refuses the handshake |
| To another port, or another name of the certificate | A new connection, but a page knows only the directory's URLs |
| A WebSocket | A new connection each time, but fronts accept none |

It then measured when an idle Firefox relay was back after an outage, with one run each:

| Setup | 40 s | 45 s | 52 s |
|---|---|---|---|
| One front | 15.3 s | 11.1 s | 4.2 s |
| Two fronts at different addresses | 1.7 s | 3.0 s | 4.0 s |
| One front, with HTTP/2 turned off in Firefox | 1.5 s | 0.1 s | 0.4 s |

Two changes to fronts were rejected. HTTP/1.1 for relays needs a name or port of its own, since a front chooses the version before it sees a path. Polling over a WebSocket needs a new protocol in pages, fronts and nginx.

**Fix.** A third attempt read Firefox's connection manager. Besides a change of network, only the forced reload of a document marks its active connections as not reusable (`OnMsgDoShiftReloadConnectionCleanup`).
Firefox still honours `location.reload(true)`, also in a frame. The page therefore keeps its icon in a hidden frame, and reloads that at the first request without a response after one with.
The reload needs no network to have this effect. It also closes the idle connections of the volunteer's other tabs, as Shift+Reload does, which is why it happens once for each outage.

**Limit.** The extension has no HTTP document of its own origin to reload. With one front it still polls again up to 30 s late, and with two it does not. Its [carriers](../firefox-backup.md) outlast the outage either way.

**Test.** `TestFirefoxReplacesAStalledFrontConnection`.
