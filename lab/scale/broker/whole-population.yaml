# 400,000 users and 250,000 relays. A third of the relays and one of four cells are lost at once, and later
# two million newcomers arrive in 100 s. It needs several machines: use "broker-load init --cell-size 3 --fronts".
name: whole-population
kind: broker
seed: 1
duration: 340s
ramp: 45s
generators: 20
session_generators: 12
servers: {brokers: 12, cell_size: 3, fronts: 8, bridges: 60}
deployment: {birthday_punching: true, paced_punching: true}
relays:
  - count: 250000
    nat: {addr: 1.75%, port: 88.25%, sym-random: 10%}
    lifetime: half-life(5m)
    loss: {close: 55%, blackhole: 45%}
clients:
  - count: 400000
    nat: {addr: 10%, port: 60%, sym-sequential: 20.01%, sym-random: 9.99%}
    spare_share: 0.1
timeline:
  - {at: 125s, action: {close: 1, blackhole: 1}, target: relay, count: 83333, spread: 3s}
  - {at: 125s, action: kill, target: cell-0, for: 30s}
  - {at: 175s, action: arrive, target: client, count: 2000000, spread: 100s}
phases:
  - {name: steady, start: 105s, end: 125s}
  - {name: loss, start: 125s, end: 155s}
  - {name: surge, start: 175s, end: 275s}
  - {name: after, start: 275s, end: 340s}
expect:
  broken_sessions: {max: 0}
  loss.resume_time.p99_ms: {max: 4000}
  surge.offers_per_arrival: {max: 1.3}
  surge.timely_offers_per_arrival: {max: 1.3}
  surge.observed_refusal_latency.p99_ms: {max: 100}
  surge.missed_windows: {max: 0}
