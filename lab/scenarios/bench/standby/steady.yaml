# The operator's mobile users and churn, with one relay each and a standby carrier in place of the spare.
seed: 1
duration: 110s
servers: {brokers: 3, bridges: 2, link: {delay: 8ms}}
relays:
  - {name: volunteers, count: 110, nat: port, site_count: 50, link: {delay: 4ms..25ms, up: log(1Mbit..30Mbit), loss: 0.1%, queue: 50ms..300ms}, lifetime: half-life(5m), loss: {close: 55%, blackhole: 45%}, replace_after: 0s..3s}
clients:
  - count: 130
    nat: {port: 70%, sym-sequential: 15%, sym-block: 15%}
    start: 0s..8s
    config: {max_matches: 1}
    link: {delay: 60ms..160ms, jitter: 10ms..50ms, down: log(1Mbit..10Mbit), up: log(300kbit..2Mbit), loss: 0.5%..3%, burst: 20ms..50ms, queue: 200ms..1200ms}
    traffic:
      - {weight: 30, kind: chat, interval: 1s}
      - {weight: 45, kind: download, size: 1GB, rate: 64kbit, interval: 200ms}
      - {weight: 25, kind: download, size: 1GB, rate: 240kbit, interval: 200ms}
show: [stall.no_spare.count, stall.no_spare.p50_s, clients.launch_to_first_byte.p90_s, clients.launch_to_first_byte.max_s]
expect:
  streams.broken: {max: 0}
  stall.max_s: {max: 1.5}
  stall.control.p99_s: {max: 1.3}
  traffic.chat.rtt.p99_s: {max: 0.7}
  slots.per_session: {max: 1.05}
  standby.byte_share_after_startup: {max: 0.01}
