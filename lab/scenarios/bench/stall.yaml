# Independent relay losses at a half-life of 45 s, 45% of them silent. A spare counts as held even if it is lost before
# the session recovers, so the stall is listed without a limit here; stall-spare checks the target of 1 s.
seed: 1
duration: 300s
servers:
  link: {delay: 5ms}
relays:
  - count: 90
    capacity: 4
    link: {delay: 15ms, up: 5Mbit, down: 50Mbit}
    lifetime: half-life(45s)
    loss: {close: 35%, kill: 20%, blackhole: 30%, freeze: 15%}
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
  stall.count: {min: 500}
  stall.spare_held.p99_s: {min: 0}
  stall.by_kind.close.p99_s: {min: 0}
