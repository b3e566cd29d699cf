# Silent losses with one match per session. All relays in use are lost every 12 s. Relays also have the real
# half-life of five minutes, so the broker sometimes offers one that is already gone.
seed: 1
duration: 195s
servers:
  link: {delay: 5ms}
config:
  client: {metered: true}
relays:
  - count: 60
    capacity: 1
    link: {delay: 15ms, up: 5Mbit, down: 50Mbit}
    lifetime: half-life(5m)
    loss: {close: 35%, kill: 20%, blackhole: 30%, freeze: 15%}
    replace_after: 0s
clients:
  - count: 20
    link: {delay: 50ms, up: 5Mbit, down: 20Mbit}
    start: 0s..3s
    traffic:
      - {kind: download, size: 1GB, rate: 100kB/s}
timeline:
  - {at: 15s, every: 12s, target: active, action: {blackhole: 2, freeze: 1}}
expect:
  streams.broken: {max: 0}
  stall.silent.count: {min: 250}
  stall.silent.p99_s: {max: 2}
