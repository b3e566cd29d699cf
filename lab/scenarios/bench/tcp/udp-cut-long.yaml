# In mid-use, 30% of the mobile users lose UDP and three of four fronts are blocked for all. UDP returns after 80 s, which is beyond the resume window.
seed: 1
duration: 120s
servers: {fronts: 4, brokers: 3, bridges: 2, link: {delay: 8ms}}
relays:
  - {name: volunteers, count: 30, nat: port, site_count: 20, link: &relay {delay: 4ms..25ms, up: log(2Mbit..30Mbit), loss: 0.1%, queue: 50ms..300ms}}
  - {name: open, count: 12, link: *relay}
clients:
  - &users
    name: cut
    count: 18
    nat: {port: 70%, sym-sequential: 15%, sym-block: 15%}
    start: 0s..8s
    link: {delay: 60ms..160ms, jitter: 10ms..50ms, down: log(1Mbit..10Mbit), up: log(300kbit..2Mbit), loss: 0.5%..3%, burst: 20ms..50ms, queue: 200ms..1200ms}
    traffic:
      - {weight: 30, kind: chat, interval: 1s}
      - {weight: 45, kind: download, size: 1GB, rate: 64kbit, interval: 200ms}
      - {weight: 25, kind: download, size: 1GB, rate: 240kbit, interval: 200ms}
  - {<<: *users, name: others, count: 42}
timeline:
  - {at: 25s, action: censor, target: front, count: 3}
  - {at: 25s, action: censor, target: all, protocol: udp, except_dns: true, clients: cut, for: 80s}
show: [matches.tcp.count, matches.tcp.carried_data]
expect:
  streams.broken: {max: 0}
  stall.p99_s: {max: 5}
