# Idle chat sessions under relay churn. Sample the processes' memory while it runs.
seed: 1
duration: 2h
servers: {brokers: 3, bridges: 3, link: {delay: 5ms}}
config: {broker: {random_bridges: true}}
relays:
  - count: 16
    nat: {full: 20%, addr: 10%, port: 50%, port-random: 20%}
    site: {a: 4, b: 3, c: 2, d: 1}
    link: {delay: 15ms, up: 5Mbit, down: 50Mbit}
    lifetime: half-life(5m)
    loss: {close: 35%, kill: 20%, blackhole: 30%, freeze: 15%}
    replace_after: 1s
clients:
  - {name: chatter, count: 12, nat: {port: 85%, addr: 15%}, link: {delay: 50ms, up: 5Mbit, down: 20Mbit}, start: 0s..5s, traffic: [{kind: chat, interval: 30s}]}
expect:
  streams.broken: {max: 0}
