# Mobile users start with a new link, whose first three fronts are dropped, stalled after TLS, and reset at the ClientHello.
# --set clients.0.nat=blocked takes UDP away too.
seed: 1
duration: 30s
servers: {fronts: 4, brokers: 3, bridges: 2, link: {delay: 8ms}}
relays:
  - {name: volunteers, count: 20, nat: port, link: &relay {delay: 4ms..25ms, up: log(2Mbit..30Mbit), loss: 0.1%}}
  - {name: open, count: 12, link: *relay}
clients:
  - count: 30
    nat: port
    start: 0s..12s
    link: {delay: 60ms..160ms, jitter: 10ms..50ms, down: log(1Mbit..10Mbit), up: log(300kbit..2Mbit), loss: 0.5%..3%, burst: 20ms..50ms, queue: 200ms..1200ms}
    traffic: [{kind: chat, interval: 1s}]
timeline:
  - {action: censor, target: front-1}
  - {action: censor, target: front-2, max_flow_size: 4600B}
  - {action: censor, target: front-3, max_flow_size: 1B, reset: true}
show: [clients.launch_to_first_byte.p90_s]
expect:
  streams.broken: {max: 0}
  clients.launch_to_first_byte.p90_s: {max: 4}
