# Spares must not lower the share of clients served. 36 clients arrive at a pool of 40 slots, which the first 20
# would fill with spares. Compare with --set 'config.client={max_matches: 1}'.
seed: 1
duration: 120s
servers:
  link: {delay: 5ms}
relays:
  - count: 10
    capacity: 4
    link: {delay: 15ms, up: 5Mbit, down: 50Mbit}
    lifetime: half-life(5m)
    loss: {close: 35%, kill: 20%, blackhole: 30%, freeze: 15%}
    replace_after: 1s
clients:
  - name: downloader
    count: 2
    link: &link {delay: 50ms, up: 1Mbit, down: 4Mbit}
    traffic:
      - {kind: download, size: 1GB}
  - name: early
    count: 14
    link: *link
    start: 0s..10s
    traffic: &chat
      - {kind: chat, interval: 1s}
  - name: late
    count: 20
    link: *link
    start: 30s..60s
    traffic: *chat
expect:
  streams.broken: {max: 0}
  served.share: {min: 1}
