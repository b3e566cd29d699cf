# 120,000 new clients in 40 s on a full pool, and the loss of 13% of the relays.
name: scaling-surge
kind: broker
seed: 1
duration: 65s
ramp: 8s
generators: 2
servers: {brokers: 3}
relays:
  - count: 15000
    nat: {addr: 1.75%, port: 88.25%, sym-random: 10%}
    lifetime: half-life(5m)
    loss: {close: 55%, blackhole: 45%}
clients:
  - count: 20000
    nat: {addr: 10%, port: 60%, sym-sequential: 20.01%, sym-random: 9.99%}
    spare_share: 1
timeline:
  - {at: 25s, action: arrive, target: client, count: 120000, spread: 40s}
  - {at: 50s, action: {close: 1, blackhole: 1}, target: relay, count: 2000, spread: 1s, busiest: true}
phases:
  - {name: surge, start: 45s, end: 65s}
  - {name: whole, start: 25s, end: 65s}
expect:
  surge.offers_per_arrival: {max: 1.3}
  surge.timely_offers_per_arrival: {max: 1.3}
  surge.observed_refusal_latency.p99_ms: {max: 100}
  surge.missed_windows: {max: 0}
