# One idle chat stream. Target for wire.idle_bytes_per_s: 250.
seed: 1
duration: 120s
servers:
  link: {delay: 5ms}
relays:
  - count: 8
    capacity: 4
    link: {delay: 15ms, up: 5Mbit, down: 50Mbit}
clients:
  - count: 1
    link: {delay: 50ms, up: 5Mbit, down: 20Mbit}
    traffic:
      - {kind: chat, interval: 10m}
expect:
  streams.broken: {max: 0}
  wire.idle_bytes_per_s: {max: 250}
  paths.healthy_closed: {max: 0}
