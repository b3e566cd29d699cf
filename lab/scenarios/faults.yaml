# Every kind of fault on every role, none of which may break a stream.
seed: 1
duration: 150s
servers:
  brokers: 3
  bridges: 2
  fronts: 2
  link: {delay: 5ms}
config:
  broker: {random_bridges: true}
relays:
  - count: 12
    nat: {addr: 1, port: 2}
    site: {a: 1, b: 1, c: 1}
    link: {delay: 15ms, up: 5Mbit, down: 50Mbit}
    replace_after: 1s
clients:
  - count: 2
    nat: port
    link: {delay: 50ms, up: 5Mbit, down: 20Mbit}
    traffic:
      - {kind: download, size: 2MB, rate: 50kB/s}
      - {kind: upload, size: 1MB, rate: 25kB/s}
      - {kind: chat, interval: 200ms, duration: 40s}
timeline:
  - {at: 4s, action: corrupt, target: active, count: 1}
  - {at: 7s, action: throttle, target: active, count: 1, rate: 64kbit}
  - {at: 9s, action: kill, target: broker-1, for: 10s}
  - {at: 10s, action: blackhole, target: "site:a"}
  - {at: 12s, action: arrive, target: client, count: 1}
  - {at: 14s, action: freeze, target: active, count: 1, for: 8s}
  - {at: 17s, action: kill, target: front-1, for: 8s}
  - {at: 18s, action: close, target: active, count: 1}
  - {at: 22s, action: partition, target: broker-2, peer: broker, one_way: true, for: 6s}
  - {at: 23s, action: kill, target: active, count: 1}
  - {at: 26s, action: link, target: client, link: {loss: 3%, burst: 100ms, down: 2Mbit}, for: 6s}
  - {at: 30s, action: freeze, target: bridge-1, for: 4s}
  - {at: 32s, action: arrive, target: relay, count: 2}
  - {at: 34s, action: censor, target: relay, share: 50%, rate: 100kbit, for: 5s}
expect:
  streams.count: {max: 9}
  streams.complete: {min: 9}
  stall.count: {min: 3}
