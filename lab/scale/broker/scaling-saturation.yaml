# Matches per second of four cells at saturation, with one core for each broker. Each slot is free again at
# its answer. For one cell, set servers.brokers=3 and generators=1, and divide the counts and rates by four.
name: scaling-saturation
kind: broker
seed: 1
duration: 32s
ramp: 8s
generators: 4
servers: {brokers: 12, cell_size: 3, cores: 1}
relays:
  - count: 60000
    nat: {addr: 10%, port: 80%, sym-random: 10%}
    answer_delay: 10ms
    slow_share: 0
clients:
  - count: 0
    nat: {addr: 10%, port: 90%}
timeline:
  - {at: 11s, action: offer, target: client, per_second: 24000, for: 7s, max_in_flight: 8000}
  - {at: 18s, action: offer, target: client, per_second: 40000, for: 7s, max_in_flight: 8000}
  - {at: 25s, action: offer, target: client, per_second: 64000, for: 7s, max_in_flight: 8000}
phases:
  - {name: low, start: 13s, end: 18s}
  - {name: middle, start: 20s, end: 25s}
  - {name: high, start: 27s, end: 32s}
