# In mid-use, mobile users lose UDP and three of four fronts. Each cohort's provider blocks the fronts in other ways:
# by address, at the ClientHello (1B), after TLS (4600B), or with resets. The name of the third front is poisoned for all.
seed: 1
duration: 45s
dns: true
servers: {fronts: 4, brokers: 3, bridges: 2, link: {delay: 8ms}}
relays:
  - {name: volunteers, count: 20, nat: port, site_count: 20, link: &relay {delay: 4ms..25ms, up: log(2Mbit..30Mbit), loss: 0.1%, queue: 50ms..300ms}}
  - {name: open, count: 14, link: *relay}
clients:
  - &users
    name: dropped
    count: 9
    nat: {port: 70%, sym-sequential: 15%, sym-block: 15%}
    start: 0s..8s
    link: {delay: 60ms..160ms, jitter: 10ms..50ms, down: log(1Mbit..10Mbit), up: log(300kbit..2Mbit), loss: 0.5%..3%, burst: 20ms..50ms, queue: 200ms..1200ms}
    traffic:
      - {weight: 30, kind: chat, interval: 1s}
      - {weight: 45, kind: download, size: 1GB, rate: 64kbit, interval: 200ms}
      - {weight: 25, kind: download, size: 1GB, rate: 240kbit, interval: 200ms}
  - {<<: *users, name: filtered}
  - {<<: *users, name: reset}
  - {<<: *users, name: stalled}
timeline:
  - {at: 22s, action: poison-dns, target: front-3, answer: 198.19.255.254}
  - {at: 22s, action: censor, clients: dropped, target: front-1}
  - {at: 22s, action: censor, clients: dropped, target: front-2, max_flow_size: 4600B}
  - {at: 22s, action: censor, clients: filtered, target: front-1, max_flow_size: 1B}
  - {at: 22s, action: censor, clients: filtered, target: front-2, max_flow_size: 1B}
  - {at: 22s, action: censor, clients: reset, target: front-1, max_flow_size: 1B, reset: true}
  - {at: 22s, action: censor, clients: reset, target: front-2, max_flow_size: 4600B}
  - {at: 22s, action: censor, clients: stalled, target: front-1, max_flow_size: 4600B}
  - {at: 22s, action: censor, clients: stalled, target: front-2}
  - {at: 22s, action: censor, target: all, protocol: udp, except_dns: true}
expect:
  streams.broken: {max: 0}
  stall.p99_s: {max: 4}
