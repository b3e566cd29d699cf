# A volunteer site vanishes under 30,000 clients that hold no spare, for
# `pathfrost-lab scale`. Those clients start while only that site's relays exist.
seed: 1
duration: 145s
relays:
  - name: site
    count: 8000
    nat: &relay_nat {open: 10%, port-restricted: 90%}
    start: 0s..10s
    vanish: 115s..118s
    silent_share: 0.5
  - {name: volunteers, count: 52000, nat: *relay_nat, start: 38s..88s, site_count: 50}
clients:
  - name: first
    count: 30000
    nat: &client_nat {open: 10%, port-restricted: 72%, symmetric: 18%}
    start: 10s..35s
    max_matches: 1
    traffic:
      - {weight: 1, chunk_size: 1600, interval: 200ms}
  - name: later
    count: 50000
    nat: *client_nat
    start: 60s..105s
    max_matches: 1
    traffic:
      - {weight: 3, chunk_size: 100, interval: 5s, chat: true}
      - {weight: 1, chunk_size: 6000, interval: 200ms}
phases:
  - {name: ramp, start: 0s}
  - {name: site_loss, start: 115s}
expect:
  site_loss.stall.p99_s: {max: 5}
  streams.broken.other_owner: {max: 0}
