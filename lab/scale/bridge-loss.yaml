# A bridge stops under load, for `pathfrost-lab scale`.
seed: 1
duration: 110s
relays:
  - {name: volunteers, count: 60000, nat: {addr: 10%, port: 90%}, start: 0s..10s, site_count: 50}
clients:
  - name: users
    count: 80000
    nat: {addr: 10%, port: 72%, sym-random: 18%}
    start: 5s..20s
    traffic:
      - {weight: 3, kind: chat, interval: 5s}
      - {weight: 1, kind: download, size: 1GB, rate: 64kbit, interval: 200ms}
phases:
  - {name: ramp, start: 0s}
  - {name: bridge_loss, start: 30s}
timeline:
  - {at: 30s, action: freeze, target: bridge-1}
expect:
  streams.broken.other_owner: {max: 0}
  new_connection.lost_owner.p99_s: {max: 3}
  new_connection.other_owner.p99_s: {max: 3}
