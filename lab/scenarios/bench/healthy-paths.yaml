# Five session-hours on lossy and jittery links with no relay loss, so every path that times out was healthy.
seed: 1
duration: 6m
servers:
  link: {delay: 5ms}
relays:
  - count: 40
    nat: {addr: 20%, port: 80%}
    link: {delay: 15ms, up: 5Mbit, down: 50Mbit}
clients:
  - name: reader
    count: 15
    nat: port
    link: &link {delay: 50ms..150ms, jitter: 0ms..30ms, up: 1Mbit, down: 4Mbit, queue: [100ms, 1s], loss: 1%..3%, burst: [0ms, 50ms]}
    start: 0s..5s
    traffic:
      - {kind: web, size: log(100kB..2MB), repeat: true, pause: log(3s..60s)}
  - {name: downloader, count: 5, nat: port, link: *link, start: 0s..5s, traffic: [{kind: download, size: 1GB}]}
  - {name: listener, count: 10, nat: port, link: *link, start: 0s..5s, traffic: [{kind: audio}]}
  - {name: chatter, count: 21, nat: port, link: *link, start: 0s..5s, traffic: [{kind: chat, interval: 5s}]}
expect:
  streams.broken: {max: 0}
  served.share: {min: 1}
  paths.healthy_closed_per_session_hour: {max: 1}
