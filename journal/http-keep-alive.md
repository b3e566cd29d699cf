# Keep-alive for plain HTTP

## Problem

The proxy carried one plain HTTP request per connection. 30 packages took 7 times as long as through SOCKS.

## Options

- **`httputil.ReverseProxy` with a connection pool.** Not built. It waits for each response, and apt pipelines ten
  requests through SOCKS, so it would have saved the dial but kept a round trip for each package. It also repeats requests,
  changes the order of fields, and needs care to end a truncated response in a reset.
- **Splice everything after the first request.** Unsafe: applications reuse a proxy connection for other hosts, and the
  first host would get their cookies.
- **Parse requests and responses, and forward without waiting while the host stays the same.** Chosen. The pair is one
  stream to the existing splice, so the rules for resets did not change. The only new parsing is the length of a response.

## Results

At a round trip of 170 ms, apt's own downloader fetched 30 files of 20 kB in 1.16 to 1.44 s through the HTTP proxy and
1.15 to 1.26 s through SOCKS (four alternating runs, medians 1.18 and 1.20 s, on a busy host). The first HTTP run was the
slow one, on a session that had carried no transfer yet.

## A trap

An origin may answer before the request is complete, and may send status 408 on an idle connection. The reader of
responses therefore starts only after the first request is queued, and takes bytes that no request awaits as a close.
