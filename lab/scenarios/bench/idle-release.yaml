# A client whose streams have ended gives its relays back.
seed: 1
duration: 6m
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
      - {kind: download, size: 1MB}
      - {kind: download, name: never, size: 1B, start: 1h}
expect:
  streams.broken: {max: 0}
  slots.held_at_end: {max: 0}
