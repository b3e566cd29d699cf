# A Firefox relay returns late from an outage

**Found by** an independent tester of the core.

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

**Open.** Two changes are untried: polling over a WebSocket, and serving relays over HTTP/1.1, where an abort closes the connection. Neither works with existing fronts.
A page moves to the next front after a timeout, so a second front at another address may avoid the delay. That was not measured.

**Test.** `TestFirefoxReplacesAStalledFrontConnection` is expected to fail. It shows the reuse of the connection, and does not wait for streams to break.
