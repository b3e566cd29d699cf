# A censor polices each user's UDP to 256 kbit/s from the start or in mid-use, and leaves TCP alone.
# Add --set relays.0.nat=port to leave only the standby.
seed: 1
duration: 50s
servers: {link: {delay: 8ms}}
relays:
  - {count: 12, link: {delay: 15ms, up: 20Mbit}}
clients:
  - {name: early, count: 3, nat: port, link: &link {delay: 60ms..160ms, jitter: 10ms..50ms, down: 4Mbit, up: 1Mbit, loss: 0.5%, queue: 400ms}, traffic: [{kind: download, name: early, size: 4MB, start: 5s}]}
  - {name: late, count: 3, nat: port, link: *link, traffic: [{kind: download, name: late, size: 8MB}]}
timeline:
  - &throttle {action: censor, target: all, protocol: udp, except_dns: true, rate: 256kbit, per_client: true, clients: early}
  - {<<: *throttle, at: 10s, clients: late}
show: [traffic.early.time.max_s, traffic.late.time.max_s, matches.tcp.count]
expect:
  traffic.early.completed: {min: 3}
  traffic.late.completed: {min: 3}
