# One download over four unequal relays. The seed draws every link. To compare with one relay alone, set the count of
# the other three to 0, which leaves the draws unchanged.
seed: 1
duration: 40s
servers:
  link: {delay: 2ms}
relays:
  - &relay
    name: a
    count: 1
    link: {delay: log(4ms..60ms), up: log(200kbit..100Mbit), down: 100Mbit, queue: [50ms, 100ms, 300ms, 1s]}
  - {<<: *relay, name: b}
  - {<<: *relay, name: c}
  - {<<: *relay, name: d}
clients:
  - count: 1
    link:
      delay: log(9ms..190ms)
      jitter: [0ms, 0ms, 5ms..20ms]
      up: log(200kbit..20Mbit)
      down: log(200kbit..100Mbit)
      queue: [100ms, 300ms, 1s]
      loss: [0%, log(0.1%..3%)]
      burst: [0ms, 50ms]
    traffic:
      - {kind: download, size: 10GB}
expect:
  streams.broken: {max: 0}
  payload.bytes: {min: 1}
