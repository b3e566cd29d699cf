# One of two bridges gets a delay of 2 s each way. New connections must move to the other.
# The workload "later" starts 5 s after the fault.
seed: 1
duration: 45s
servers: {bridges: 2, link: {delay: 5ms}}
relays: [{count: 8, nat: port, site_count: 3, link: {delay: 20ms}}]
clients:
  - count: 8
    nat: port
    link: {delay: 40ms}
    traffic:
      - {kind: chat, interval: 500ms}
      - {name: request, kind: download, size: 5kB, repeat: true, pause: 1s}
      - {name: later, kind: download, size: 50kB, start: 15s, repeat: true, pause: 1s}
timeline:
  - {at: 10s, target: bridge-1, action: link, link: {delay: 2s}}
expect:
  streams.broken: {max: 0}
  streams.not_opened: {max: 0}
  traffic.later.first_byte.max_s: {max: 1}
show: [traffic.later.first_byte.p50_s, traffic.later.time.p50_s, traffic.later.time.max_s, traffic.request.first_byte.max_s, traffic.chat.longest_wait.max_s, events.bridge.session_created]
