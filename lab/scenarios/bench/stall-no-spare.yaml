# Silent losses with one match per session.
seed: 1
duration: 300s
servers:
  link: {delay: 5ms}
config:
  client: {metered: true}
relays:
  - count: 90
    capacity: 4
    link: {delay: 15ms, up: 5Mbit, down: 50Mbit}
    lifetime: half-life(45s)
    loss: {blackhole: 2, freeze: 1}
    replace_after: 0s
clients:
  - name: downloader
    count: 50
    link: &link {delay: 50ms, up: 5Mbit, down: 20Mbit}
    start: 0s..15s
    traffic:
      - {kind: download, size: 1GB, rate: 100kB/s}
  - name: listener
    count: 25
    link: *link
    start: 0s..15s
    traffic:
      - {kind: audio}
  - name: chatter
    count: 25
    link: *link
    start: 0s..15s
    traffic:
      - {kind: chat}
expect:
  streams.broken: {max: 0}
  served.share: {min: 1}
  stall.count: {min: 300}
  stall.p99_s: {max: 3.5}
