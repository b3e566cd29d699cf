kind: broker
duration: 60s
servers: {brokers: 3, cores: 2, flags: [--log-level=debug]}
deployment: {birthday_punching: true}
relays:
  - count: 600
    capacity: 2
    nat: {addr: 10%, port: 80%, sym-random: 10%}
    class: {measured: 90%, wrong: 5%, unknown: 5%}
    lifetime: half-life(5m)
    loss: {close: 55%, blackhole: 45%}
    unmonitored_share: 0.2
clients:
  - count: 800
    nat: {addr: 10%, port: 60%, sym-sequential: 18%, sym-random: 12%}
    class: {measured: 80%, wrong: 10%, unknown: 10%}
    lifetime: half-life(69.3147s)
timeline:
  - {at: 1s, action: {close: 1, blackhole: 1}, target: relay, count: 80, spread: 1s, busiest: true, across_classes: true, returning_clients: 300}
  - {at: 2s, action: {close: 1, blackhole: 1}, target: relay, count: 80, busiest: true}
  - {at: 3s, action: arrive, target: client, count: 2400, spread: 3s}
  - {at: 4s, action: offer, target: client, per_second: 100, max_in_flight: 50, for: 4s}
  - {at: 5s, action: flood, target: relay, count: 100, spread: 5s}
  - {at: 6s, action: kill, target: broker-1}
  - {at: 7s, action: freeze, target: broker-2, for: 7s}
  - {at: 8s, action: partition, target: broker-3, peer: broker, one_way: true, for: 8s}
  - {at: 9s, action: clock-jump, target: broker-3, offset: -1h, for: 9s}
phases:
  - {name: before, start: 0s}
  - {name: after, start: 8s}
