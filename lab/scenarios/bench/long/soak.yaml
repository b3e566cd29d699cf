# Two hours of relay churn and server faults, on every carrier and signaling route, with two cells. Sample the processes' memory while it runs.
seed: 1
duration: 2h
dns: true
servers: {brokers: 6, cell_size: 3, bridges: 3, fronts: 2, gateways: 1, link: {delay: 5ms}}
config: {broker: {random_bridges: true}}
relays:
  - &relays
    count: 16
    nat: {full: 20%, addr: 10%, port: 50%, port-random: 20%}
    site: {a: 4, b: 3, c: 2, d: 1}
    link: {delay: 15ms, up: 5Mbit, down: 50Mbit}
    lifetime: half-life(5m)
    loss: {close: 35%, kill: 20%, blackhole: 30%, freeze: 15%}
    replace_after: 1s
  - {<<: *relays, name: open, count: 8, nat: none}
clients:
  - &chatter {name: chatter, count: 12, nat: {port: 85%, addr: 15%}, link: {delay: 50ms, up: 5Mbit, down: 20Mbit}, start: 0s..5s, traffic: [{kind: chat, interval: 30s}]}
  - &busy
    <<: *chatter
    name: busy
    count: 4
    nat: {port: 50%, sym-random: 50%}
    traffic: [{kind: chat, interval: 2s}, {kind: download, size: 10GB, rate: 64kbit, interval: 200ms}, {kind: download, size: 300kB, repeat: true, pause: 40s}]
  - {<<: *busy, name: without-udp, count: 3, nat: port}
  - {<<: *busy, name: without-fronts, count: 3, nat: port}
timeline:
  - {action: censor, target: front, clients: without-fronts}
  - {action: censor, target: all, protocol: udp, except_dns: true, clients: without-udp}
  - {at: 1m, every: 10m, for: 30s, action: kill, target: broker, count: 2}
  - {at: 3m, every: 10m, for: 20s, action: freeze, target: front, count: 1}
  - {at: 5m, every: 10m, for: 90s, action: censor, target: all, protocol: udp, except_dns: true, clients: busy}
  - {at: 8m, every: 10m, for: 10s, action: freeze, target: bridge, count: 1}
show: [matches.tcp.carried_data, dns.signaling_queries, standby.byte_share]
expect:
  streams.broken: {max: 0}
