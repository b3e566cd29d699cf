# The good profile with relay uplinks of 1 Mbit/s, and a 10 MB download.
seed: 1
duration: 400s
servers:
  link: {delay: 5ms}
relays:
  - count: 8
    capacity: 4
    link: {delay: 15ms, up: 1Mbit, down: 50Mbit}
clients:
  - count: 1
    link: {delay: 50ms, up: 5Mbit, down: 20Mbit}
    traffic:
      - {kind: download, size: 10MB}
expect:
  served.share: {min: 1}
  streams.complete: {min: 1}
  streams.broken: {max: 0}
  traffic.download.time.max_s: {max: 30}
