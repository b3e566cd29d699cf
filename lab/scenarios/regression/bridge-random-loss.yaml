# The only bridge's link loses 10% of its packets at random, at any rate. Overload control must not starve the downloads.
# The origin's connections are exempt, since the backoff of its TCP would decide the longest wait.
seed: 8109
duration: 70s
servers: {link: {delay: 5ms}}
deployment: {standby: false}
relays: [{count: 8, nat: port, site_count: 3, link: {delay: 10ms..30ms, up: 10Mbit}}]
clients:
  - count: 6
    nat: port
    link: {delay: 20ms..100ms, down: 10Mbit}
    traffic:
      - {kind: chat, interval: 500ms}
      - {kind: download, size: 50MB, rate: 50kB/s}
      - {name: request, kind: download, size: 5kB, repeat: true, pause: 1s}
      - {kind: web, start: 15s, repeat: true, pause: 10s}
timeline:
  - {at: 10s, action: link, target: bridge-1, link: {loss: 10%}, except_origin: true}
expect:
  streams.broken: {max: 0}
  streams.not_opened: {max: 0}
  traffic.download.longest_wait.max_s: {max: 20}
  traffic.web.completed: {min: 6}
