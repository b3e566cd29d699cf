# One of three bridges freezes under mobile users, who all open a connection half a second later.
seed: 1
duration: 36s
servers: {brokers: 3, bridges: 3, link: {delay: 8ms}}
relays:
  - {count: 70, nat: port, link: {delay: 4ms..25ms, up: log(2Mbit..20Mbit), loss: 0.1%, queue: 200ms}}
clients:
  - count: 90
    nat: {port: 70%, sym-sequential: 15%, sym-block: 15%}
    start: 0s
    link: {delay: 60ms..160ms, jitter: 30ms, down: 3Mbit, up: 700kbit, loss: 2%, burst: 30ms, queue: 600ms}
    traffic: [{kind: chat, interval: 5s}, {kind: download, name: before, size: 1kB, start: 15s}, {kind: download, name: after, size: 1kB, start: 22500ms}]
timeline:
  - {at: 22s, action: freeze, target: bridge-1}
show: [traffic.before.first_byte.p50_s, traffic.before.first_byte.max_s, traffic.after.first_byte.p50_s, traffic.after.first_byte.p90_s]
expect:
  traffic.after.completed: {min: 90}
  traffic.after.first_byte.max_s: {max: 1.8}
