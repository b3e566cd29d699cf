# Silent losses with one match per session. One relay in use is lost every 700 ms. The other relays have the real
# half-life of five minutes, so the broker sometimes offers one that is already gone.
seed: 1
duration: 290s
servers:
  link: {delay: 5ms}
config:
  client: {metered: true}
relays:
  - count: 80
    capacity: 1
    link: {delay: 15ms, up: 5Mbit, down: 50Mbit}
    lifetime: half-life(5m)
    loss: {close: 35%, kill: 20%, blackhole: 30%, freeze: 15%}
    replace_after: 0s
clients:
  - count: 40
    link: {delay: 50ms, up: 5Mbit, down: 20Mbit}
    start: 0s..3s
    traffic:
      - {kind: download, size: 1GB, rate: 100kB/s}
timeline:
  - {at: 15s, every: 700ms, target: active, count: 1, action: {blackhole: 2, freeze: 1}}
expect:
  streams.broken: {max: 0}
  stall.silent.count: {min: 300}
  stall.silent.p99_s: {max: 3.5}
