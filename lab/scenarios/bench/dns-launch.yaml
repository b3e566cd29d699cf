# Launch to first byte on mobile links, with all four fronts and every DNS over HTTPS server silently dropped (target 10 s).
seed: 1
duration: 90s
dns: true
servers: {brokers: 3, fronts: 4, gateways: 1, link: {delay: 5ms}}
relays:
  - {count: 12, link: {delay: 5ms..25ms, up: 10Mbit, down: 50Mbit}}
clients:
  - count: 20
    start: 1s..20s
    link: {delay: 60ms..160ms, jitter: 10ms..50ms, down: log(1Mbit..10Mbit), up: log(300kbit..2Mbit), loss: 0.5%..3%, burst: 20ms..50ms, queue: 200ms..1200ms}
    traffic: [{kind: download, size: 10kB}]
timeline:
  - {action: censor, target: front}
expect:
  streams.broken: {max: 0}
  streams.complete: {min: 20}
  clients.launch_to_first_byte.p90_s: {max: 10}
