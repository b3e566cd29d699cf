# Goodput against offered load for a broker on one core: new sessions' offers at 0.5, 1, 2, 4 and again 0.5 times
# its capacity, beside established sessions that lose relays. The offers are open-loop and follow no hint.
name: broker-curve
kind: broker
seed: 1
duration: 58s
ramp: 4s
generators: 1
servers: {brokers: 1, cores: 1}
relays:
  - count: 6000
    nat: {addr: 10%, port: 90%}
    lifetime: half-life(1m)
    loss: close
    answer_delay: 10ms
    slow_share: 0
clients:
  - count: 4000
    nat: {addr: 10%, port: 90%}
timeline:
  - {at: 8s, action: offer, target: client, per_second: 3000, for: 10s, max_in_flight: 100000}
  - {at: 18s, action: offer, target: client, per_second: 6000, for: 10s, max_in_flight: 100000}
  - {at: 28s, action: offer, target: client, per_second: 12000, for: 10s, max_in_flight: 100000}
  - {at: 38s, action: offer, target: client, per_second: 24000, for: 10s, max_in_flight: 100000}
  - {at: 48s, action: offer, target: client, per_second: 3000, for: 10s, max_in_flight: 100000}
phases:
  - {name: half, start: 10s, end: 18s}
  - {name: full, start: 20s, end: 28s}
  - {name: double, start: 30s, end: 38s}
  - {name: quadruple, start: 40s, end: 48s}
  - {name: after, start: 50s, end: 58s}
