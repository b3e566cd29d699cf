# Mobile users start on a network that drops all UDP.
seed: 1
duration: 30s
servers: {brokers: 3, bridges: 2, link: {delay: 8ms}}
relays:
  - {name: volunteers, count: 10, nat: port, link: &relay {delay: 4ms..25ms, up: log(2Mbit..30Mbit), loss: 0.1%}}
  - {name: open, count: 22, link: *relay}
clients:
  - count: 30
    nat: blocked
    start: 0s..15s
    link: {delay: 60ms..160ms, jitter: 10ms..50ms, down: log(1Mbit..10Mbit), up: log(300kbit..2Mbit), loss: 0.5%..3%, burst: 20ms..50ms, queue: 200ms..1200ms}
    traffic: [{kind: chat, interval: 1s}]
show: [clients.launch_to_first_byte.p90_s, matches.tcp.count, matches.tcp.carried_data]
expect:
  streams.broken: {max: 0}
  clients.launch_to_first_byte.p90_s: {max: 5}
