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

## The decision of 0.4.0, now replaced

Every early response says `Connection: close`, and passes at once. Only the last write of a 2xx waits, until the body has ended, the stream has failed,
or the application has sent nothing for 20 s. A write that the stream blocks is not idle time. If an empty response has waited for the whole body, it keeps the connection.

A wrong guess was that a timeout can suit every application. Three of them send the same bytes until it expires: a paused curl, one that waits for the response
and then continues, and one that waits and then abandons its body. The first needs no close or no response, the second a response, and the third a response with a close.
A request from libcurl, which does not wait for a response, therefore disables the timeout. Its fields select only a delay, never where a byte goes.

The first version recognized only curl's `User-Agent`. An independent check then set another, paused for 25 s, and lost 392 of 401 kB with exit code 0.
libcurl is now also recognized by `Proxy-Connection: Keep-Alive`, which it adds whatever the program's name.

Two limits remain. An application that uploads until it sees a response gets an empty 2xx only when it pauses. An application that ignores the close, and also abandons
its body, sends its next request as that body, as it would through any proxy.

## Why that failed

It had two guesses, and each ended in a complete response with `Connection: close`, which applications take as permission to drop the upload and report success:

- Silence for 20 s meant that the application waits for the response. [A pause of either process](bugs/http-early-close-cuts-upload.md) looks the same.
- [A failed stream](bugs/http-early-success-hides-failure.md) also released the response.

An application that holds a complete response and an incomplete body can finish the body, drop it, or reuse the connection. Nothing tells the proxy which. That leaves three things to give it:

| The application gets | Safe from another host's request | Safe from a silent cut |
|---|---|---|
| The response as it is | No: `http.client`, urllib3 and Node.js reuse the connection if their caller sent too few bytes | Yes |
| The response with a close | If it obeys | No: curl, Node.js and Go |
| No complete response, and then an error | Yes | Yes |

One request for each connection needs the close, so it is the second row, and it makes apt [7 times slower](http-keep-alive.md). A FIN after the response ends Node.js's upload as the close does. Neither was built.

## Decision

The third row, for a body with a `Content-Length`. The end of a response that accepts the upload is released by one event only: the stream has taken the whole request.
A failure resets the application. So do 5 minutes without progress, in place of a hang. No timer releases a response. libcurl, which never waits for one, [has no such timeout](bugs/http-paused-curl-upload-fails.md).

- A chunked body takes the first row. A request line is no chunk size, so a request in place of the next chunk gets a reset and goes nowhere. Streaming applications, which are the ones that pause or wait for a response, thus behave as over direct TCP.
- 2xx, 302 and 303 accept an upload. Every other status tells the application that the request was not applied, so it passes at once with a close. Withholding a 307 would send a large body twice.
- An application may stop its upload at the head of a redirect, so that head waits too. libcurl and Go's client always stop, and [get it at once](bugs/http-withheld-redirect-fails.md).
- If the request awaits `100 Continue`, the proxy sends one before a 2xx or 303. boto3 would otherwise omit the body and wait for the withheld end. A 302 without a 100 counts as a refusal: that is how servers send a large upload to a login page.
- An origin's own close passes at once, as over direct TCP.

Waiting for the exit's acknowledgement before the release was considered. It would hang an upload that fits the window of an origin that does not read, and direct TCP promises no more.

## The test

`TestHTTPOutcomeIsThatOfDirectTCPOrAnError` runs 672 cases over direct TCP and through a real session: curl, Node.js, Go, a blocking application and one that abandons its body; ten origins; both framings; with and without `Expect`;
and no fault, an origin's reset or close, or a reset stream. 81 cases fail on 0.4.0. It also found that a response head that was cut by a FIN became a complete 502, for which curl exits with 0.

## Cost

- An application that states a `Content-Length`, and finishes its body only after the whole response, now fails after 5 minutes or at its own timeout. It got the response after 20 s.
- If an origin accepts such an upload, keeps the connection and stops reading, the application gets an error where Go and Node.js would report the status.
- An application that ignores the close of a refusal, or abandons a chunk in its middle, still sends its next request as that body.

## Requests before the application's reset

Pipelined requests for another host were dropped at a reset. They are now dialed, unless the application may have seen a close and so repeats them.
After an unanswered upgrade, or an unanswered `Expect` without a length, only the response could tell a request from other bytes. Those are still dropped:
[forwarding them leaked](bugs/http-unframed-body-lost-at-a-reset.md) in 33 of 144 cases.
