# Launch to first byte (target 1.6 s), then new connections on the running client (target 0.4 s).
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
      - {kind: download, name: first, size: 1kB}
      - {kind: download, name: later, size: 1kB, start: 5s, count: 10, pause: 1s}
expect:
  streams.broken: {max: 0}
  streams.complete: {min: 11}
  clients.launch_to_first_byte.max_s: {max: 1.6}
  traffic.later.first_byte.p50_s: {max: 0.4}
