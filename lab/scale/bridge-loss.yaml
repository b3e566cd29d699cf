# A bridge stops under load, for `pathfrost-lab scale`.
seed: 1
duration: 110s
relays:
  - {name: volunteers, count: 60000, nat: {open: 10%, port-restricted: 90%}, start: 0s..10s, site_count: 50}
clients:
  - name: users
    count: 80000
    nat: {open: 10%, port-restricted: 72%, symmetric: 18%}
    start: 5s..20s
    traffic:
      - {weight: 3, chunk_size: 100, interval: 5s, chat: true}
      - {weight: 1, chunk_size: 1600, interval: 200ms}
phases:
  - {name: ramp, start: 0s}
  - {name: bridge_loss, start: 30s}
faults:
  - {node: bridge-1, at: 30s, action: pause}
expect:
  streams.broken.other_owner: {max: 0}
  new_connection.lost_owner.p99_s: {max: 5}
  new_connection.other_owner.p99_s: {max: 5}
