# The good profile with 1% loss in each direction of the client's link, and a 10 MB download.
# The origin is 100 ms beyond the exit.
seed: 1
duration: 400s
servers:
  link: {delay: 5ms}
origin: {link: {delay: 45ms}}
relays:
  - count: 8
    capacity: 4
    link: {delay: 15ms, up: 5Mbit, down: 50Mbit}
clients:
  - count: 1
    link: {delay: 50ms, up: 5Mbit, down: 20Mbit, loss: 1%}
    traffic:
      - {kind: download, size: 10MB}
expect:
  served.share: {min: 1}
  streams.complete: {min: 1}
  streams.broken: {max: 0}
  traffic.download.time.max_s: {max: 30}
