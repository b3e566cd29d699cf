# Users grow tenfold in 60 s while relays keep vanishing, for `pathfrost-lab scale`. Newcomers leave after a while, and a
# tenth of them restart the client instead of waiting. Each is a real client, so this is a tenth of the operator's size.
seed: 1
duration: 140s
relays:
  - name: volunteers
    count: 6000
    nat: {addr: 1.75%, port: 98.25%}
    start: 0s..8s
    site_count: 50
    lifetime: half-life(5m)
    loss: {close: 55%, blackhole: 45%}
    replace_after: 0s
clients:
  - &users
    name: established
    count: 8000
    nat: {addr: 10%, port: 60%, sym-sequential: 10%, sym-block: 10%, sym-random: 10%}
    start: 8s..25s
    traffic:
      - {weight: 60, kind: chat, interval: 5s}
      - {weight: 25, kind: download, size: 1GB, rate: 64kbit, interval: 200ms}
      - {weight: 14, kind: download, size: 1GB, rate: 240kbit, interval: 200ms}
      - {weight: 1, kind: download, size: 1GB, rate: 2560kbit, interval: 50ms}
  - {<<: *users, name: newcomers, count: 64800, start: 40s..100s, lifetime: half-life(2m)}
  - {<<: *users, name: restarting, count: 7200, start: 40s..100s, lifetime: half-life(2m), restart_every: 5s}
phases:
  - {name: before, start: 0s}
  - {name: surge, start: 40s}
  - {name: after, start: 100s}
show: [surge.offers.refusal_time.p99_s]
expect:
  streams.broken.other_owner: {max: 0}
