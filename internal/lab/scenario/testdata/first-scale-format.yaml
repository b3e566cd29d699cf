# The operator's load, for `pathfrost-lab scale`: steady churn, then a volunteer
# site vanishes while a broker dies, then a bridge stops.
seed: 1
duration: 295s
relays:
  - name: volunteers
    count: 52000
    nat: &relay_nat {open: 10%, port-restricted: 90%}
    start: 0s..55s
    site_count: 50
    lifetime: half-life(5m)
    silent_share: 0.45
  - name: site
    count: 8000
    nat: *relay_nat
    start: 0s..55s
    vanish: 180s..183s
    silent_share: 0.5
clients:
  - name: users
    count: 80000
    nat: {open: 10%, port-restricted: 72%, symmetric: 18%}
    start: 30s..100s
    # The mean is 75 kbit/s; 1% of the users take a third of it.
    traffic:
      - {weight: 60, chunk_size: 100, interval: 5s, chat: true}
      - {weight: 25, chunk_size: 1600, interval: 200ms}
      - {weight: 14, chunk_size: 6000, interval: 200ms}
      - {weight: 1, chunk_size: 16000, interval: 50ms}
phases:
  - {name: ramp, start: 0s}
  - {name: steady, start: 115s}
  - {name: site_loss, start: 180s}
  - {name: recovery, start: 184s}
  - {name: bridge_loss, start: 220s}
faults:
  - {node: broker-1, at: 181s, action: kill}
  - {node: bridge-1, at: 220s, action: pause}
expect:
  steady.stall.spare_held.p99_s: {max: 1}
  site_loss.stall.p99_s: {max: 5}
  streams.broken.other_owner: {max: 0}
  new_connection.lost_owner.p99_s: {max: 5}
