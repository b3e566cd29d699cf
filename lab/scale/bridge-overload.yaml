# The users of target-load.yaml at four times their rate and frequency, for `pathfrost-lab bridge-load`. Four times
# the capacity of one core then fits in 20,000 descriptors.
seed: 1
duration: 1m
relays:
  - {count: 1, link: {delay: 0ms..10ms, up: log(4Mbit..120Mbit), down: 50Mbit, loss: 0.1%, queue: 50ms..300ms}}
clients:
  - name: fixed
    count: 15
    link: {delay: 5ms..25ms, up: 5Mbit, down: 120Mbit}
    traffic: &traffic
      - {weight: 120, kind: chat, interval: 1250ms}
      - {weight: 50, kind: download, size: 1GB, rate: 256kbit, interval: 50ms}
      - {weight: 25, kind: download, size: 1GB, rate: 1088kbit, interval: 50ms}
      - {weight: 5, kind: download, size: 1GB, rate: 8000kbit, interval: 12ms}
  - name: mobile
    count: 85
    link: {delay: 60ms..160ms, jitter: 10ms..50ms, down: log(4Mbit..40Mbit), up: log(300kbit..2Mbit), loss: 0.5%..3%, burst: 20ms..50ms, queue: 200ms..1200ms}
    traffic: *traffic
