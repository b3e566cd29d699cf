# Silent losses of a client's only relay on mobile links: only-relay-lost with more clients.
seed: 1
duration: 120s
servers: {brokers: 3, bridges: 2, link: {delay: 8ms}}
relays:
  - {count: 75, nat: port, link: {delay: 4ms..25ms, up: log(2Mbit..20Mbit), loss: 0.1%, queue: 200ms}, lifetime: half-life(40s), loss: blackhole, replace_after: 0s..3s}
clients:
  - {count: 60, nat: port, start: 0s..8s, config: {max_matches: 1}, link: {delay: 60ms..160ms, jitter: 30ms, down: 3Mbit, up: 700kbit, loss: 2%, burst: 30ms, queue: 600ms}, traffic: [{kind: audio}]}
show: [stall.gap.p50_s, stall.gap.p99_s, clients.launch_to_first_byte.p90_s, clients.launch_to_first_byte.max_s]
expect:
  streams.broken: {max: 0}
  stall.p50_s: {max: 0.7}
  stall.p99_s: {max: 1.2}
  traffic.audio.underruns: {max: 3}
  clients.launch_to_first_byte.p50_s: {max: 1.8}
  wire.client_bytes_per_payload_byte: {max: 2.1}
