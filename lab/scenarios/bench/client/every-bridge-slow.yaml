# Every bridge gets 2.5 s each way, with jitter and 4% loss, under churn. No chat may break, and no open be refused.
seed: 1
duration: 125s

servers: {bridges: 3, link: {delay: 5ms}}
relays: [{count: 10, nat: port, site_count: 5, link: {delay: 20ms}, lifetime: half-life(60s), replace_after: 2s}]
clients:
  - {count: 6, nat: port, link: {delay: 40ms}, traffic: [{kind: chat, interval: 500ms, duration: 115s}, {name: request, kind: download, size: 5kB, start: 17s, repeat: true, pause: 2s}]}
timeline:
  - {at: 10s, action: link, target: bridge, link: {delay: 2500ms, jitter: 300ms, loss: 4%}, for: 100s}
expect:
  streams.broken: {max: 0}
  streams.not_opened: {max: 0}
show: [traffic.chat.rtt.p50_s, traffic.chat.longest_wait.max_s, traffic.request.first_byte.max_s]
