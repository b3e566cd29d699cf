# The good profile with the client limited to one relay.
seed: 1
duration: 400s
servers:
  link: {delay: 5ms}
config:
  client: {max_matches: 1}
relays:
  - count: 8
    capacity: 4
    link: {delay: 15ms, up: 5Mbit, down: 50Mbit}
clients:
  - count: 1
    link: {delay: 50ms, up: 5Mbit, down: 20Mbit}
    traffic:
      - {kind: download, size: 50MB}
expect:
  streams.broken: {max: 0}
  streams.complete: {min: 1}
  traffic.download.time.max_s: {max: 105}
