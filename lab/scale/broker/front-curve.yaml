# Goodput against offered load for a front on one core. Each offer is a new client's, with a TLS connection of its own, at 0.5, 1, 2, 4
# and again 0.5 times the front's capacity. Established sessions lose relays meanwhile. The generators need about ten cores.
name: front-curve
kind: broker
seed: 1
duration: 58s
ramp: 4s
generators: 4
transport: tls
servers: {brokers: 1, cores: 1, fronts: 1, front_cores: 1}
relays:
  - count: 2000
    nat: {addr: 10%, port: 90%}
    lifetime: half-life(30s)
    loss: close
    answer_delay: 10ms
    slow_share: 0
clients:
  - count: 2000
    nat: {addr: 10%, port: 90%}
timeline:
  - {at: 8s, action: offer, target: client, per_second: 550, for: 10s, max_in_flight: 100000}
  - {at: 18s, action: offer, target: client, per_second: 1100, for: 10s, max_in_flight: 100000}
  - {at: 28s, action: offer, target: client, per_second: 2200, for: 10s, max_in_flight: 100000}
  - {at: 38s, action: offer, target: client, per_second: 4400, for: 10s, max_in_flight: 100000}
  - {at: 48s, action: offer, target: client, per_second: 550, for: 10s, max_in_flight: 100000}
phases:
  - {name: half, start: 10s, end: 18s}
  - {name: full, start: 20s, end: 28s}
  - {name: double, start: 30s, end: 38s}
  - {name: quadruple, start: 40s, end: 48s}
  - {name: after, start: 50s, end: 58s}
