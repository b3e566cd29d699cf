# An origin's 2xx before the end of an upload

## Problem

One connection to the HTTP proxy carries requests for many hosts. An application that has a complete response may omit the rest of its body and send
its next request, which the first host would get as that body. `Connection: close` prevents the reuse, but curl then drops its upload and exits with 0.

The proxy therefore [searched the rest of the body](bugs/http-abandoned-body.md) for a request. That was a guess. It cut every upload that contained a request head,
and still leaked a request that paused at the body's end.

## Options

All ran under `pathfrost demo`, with curl 7.88, Python's `http.client` and nginx. The uploads have 20 MB, and contain a request head in every 100 kB.
The responses are empty, have a length, or are chunked. Each case ran once.

| Case | Search (5081176) | Withhold the last byte | Withhold the response, with an idle timeout | **Close, and delay the end** |
|---|---|---|---|---|
| Uploads that arrive whole, of 8 | 0 | 7 | 8 | 8 |
| Two curl uploads to nginx's `return`, of 3 | 0 | 3 | 3 | 3 |
| curl pauses for 5 s | Whole | Whole | Whole | Whole |
| curl pauses for 25 s, of 3 | 3 whole | 3 whole | **3 cut, exit code 0** | 3 whole |
| Python abandons its body and requests another host | Reset | **Hangs** | Served after 21 s | Served after 22 s |
| Full-duplex echo of five chunks | 1.2 s | **Hangs** | 22 s | 1.1 s |

Withholding the last byte keeps the connection, so it can have no timeout: after one, the application could reuse the connection. Its prototype also
withheld the latest byte of a streaming response, which stopped the echo.

Withholding the whole response delays every full-duplex request.

## Decision

Every early response says `Connection: close`, and passes at once. Only the last write of a 2xx waits, until the body has ended, the stream has failed,
or the application has sent nothing for 20 s. A write that the stream blocks is not idle time. If an empty response has waited for the whole body, it keeps the connection.

A wrong guess was that a timeout can suit every application. Three of them send the same bytes until it expires: a paused curl, one that waits for the response
and then continues, and one that waits and then abandons its body. The first needs no close or no response, the second a response, and the third a response with a close.
A request from libcurl, which does not wait for a response, therefore disables the timeout. Its fields select only a delay, never where a byte goes.

The first version recognized only curl's `User-Agent`. An independent check then set another, paused for 25 s, and lost 392 of 401 kB with exit code 0.
libcurl is now also recognized by `Proxy-Connection: Keep-Alive`, which it adds whatever the program's name.

Two limits remain. An application that uploads until it sees a response gets an empty 2xx only when it pauses. An application that ignores the close, and also abandons
its body, sends its next request as that body, as it would through any proxy.

## Requests before the application's reset

Pipelined requests for another host were dropped at a reset. They are now dialed, unless the application may have seen a close and so repeats them.
After an unanswered upgrade, or an unanswered `Expect` without a length, only the response could tell a request from other bytes. Those are still dropped:
[forwarding them leaked](bugs/http-unframed-body-lost-at-a-reset.md) in 33 of 144 cases.
