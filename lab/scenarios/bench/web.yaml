# Web pages of 20 small objects on the good profile. The limit on the median is a regression guard, not a target.
seed: 1
duration: 400s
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
      - {kind: web, size: 500kB, count: 10, pause: 1s}
expect:
  streams.broken: {max: 0}
  traffic.web.completed: {min: 10}
  traffic.web.time.p50_s: {max: 3}
