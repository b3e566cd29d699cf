# throttled-uplink.yaml at 10 kbit/s through browser relays, whose SCTP and ICE add traffic of their own.
# Expected: the chat's p99 round trip is at most 5 s, every offer gets a reply within 10 s (P6), and no healthy path closes.
seed: 159
duration: 90s
servers: {link: {delay: 5ms}}
relays:
  - {count: 3, nat: port, implementation: chromium, site_count: 3, link: {delay: 15ms, up: 10Mbit, down: 50Mbit}}
clients:
  - name: up10
    count: 4
    nat: port
    link: {delay: 50ms, up: 10kbit, down: 10Mbit, queue: 3s}
    traffic: [{kind: download, name: up10, size: 1GB, start: 25s}, {kind: chat, name: chat10, interval: 2s, start: 25s, duration: 60s}]
show: [traffic.up10.rate.min_mbit]
expect:
  paths.healthy_closed: {max: 0}
  traffic.chat10.rtt.p99_s: {max: 5}
