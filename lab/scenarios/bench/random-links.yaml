# Unequal links whose rates change during the transfers, with jitter, burst loss and deep queues.
seed: 1
duration: 240s
servers:
  link: {delay: 2ms}
relays:
  - count: 60
    link: {delay: log(4ms..60ms), up: log(200kbit..100Mbit), down: 100Mbit, queue: [50ms, 100ms, 300ms, 1s]}
clients:
  - count: 20
    start: 0s..5s
    link:
      delay: log(9ms..190ms)
      jitter: [0ms, 0ms, 5ms..20ms]
      up: log(200kbit..20Mbit)
      down: log(200kbit..100Mbit)
      queue: [100ms, 300ms, 1s]
      loss: [0%, log(0.1%..3%)]
      burst: [0ms, 50ms]
    traffic:
      - {kind: download, size: 2MB, repeat: true, pause: 5s}
      - {kind: chat, interval: 500ms}
timeline:
  - {at: 10s, every: 10s, target: relay, share: 20%, action: link, link: {up: log(200kbit..100Mbit)}}
  - {at: 15s, every: 10s, target: client, share: 10%, action: link, link: {down: log(200kbit..100Mbit)}}
expect:
  streams.broken: {max: 0}
  served.share: {min: 1}
  paths.healthy_closed_per_session_hour: {max: 1}
