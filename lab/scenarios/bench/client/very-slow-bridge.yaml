# One of three bridges gets 4 s each way, with jitter and 3% loss, under churn. Its chats must not break.
seed: 4
duration: 125s

servers: {bridges: 3, link: {delay: 5ms}}
relays: [{count: 10, nat: port, site_count: 5, link: {delay: 20ms}, lifetime: half-life(60s), replace_after: 2s}]
clients:
  - {count: 6, nat: port, link: {delay: 40ms}, traffic: [{kind: chat, interval: 500ms, duration: 115s}, {name: request, kind: download, size: 5kB, start: 17s, repeat: true, pause: 2s}]}
timeline:
  - {at: 10s, action: link, target: bridge-1, link: {delay: 4s, jitter: 500ms, loss: 3%}, for: 100s}
expect:
  streams.broken: {max: 0}
show: [traffic.chat.longest_wait.max_s, traffic.request.first_byte.p99_s, traffic.request.first_byte.max_s]
