# The users of target-load.yaml at twice their rate and frequency, for `pathfrost-lab bridge-load`. Four times
# the capacity of one core then fits in 20,000 descriptors.
seed: 1
duration: 1m
relays:
  - {count: 1, link: {delay: 0ms..10ms, up: log(2Mbit..60Mbit), down: 50Mbit, loss: 0.1%, queue: 50ms..300ms}}
clients:
  - name: fixed
    count: 15
    link: {delay: 5ms..25ms, up: 5Mbit, down: 60Mbit}
    traffic: &traffic
      - {weight: 120, kind: chat, interval: 2500ms}
      - {weight: 50, kind: download, size: 1GB, rate: 128kbit, interval: 100ms}
      - {weight: 25, kind: download, size: 1GB, rate: 544kbit, interval: 100ms}
      - {weight: 5, kind: download, size: 1GB, rate: 4000kbit, interval: 25ms}
  - name: mobile
    count: 85
    link: {delay: 60ms..160ms, jitter: 10ms..50ms, down: log(2Mbit..20Mbit), up: log(300kbit..2Mbit), loss: 0.5%..3%, burst: 20ms..50ms, queue: 200ms..1200ms}
    traffic: *traffic
