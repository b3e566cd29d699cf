# A volunteer site vanishes under 30,000 clients that hold no spare, for
# `pathfrost-lab scale`. Those clients start while only that site's relays exist.
seed: 1
duration: 145s
relays:
  - {name: site, count: 8000, nat: &relay_nat {addr: 10%, port: 90%}, start: 0s..10s, site_count: 1}
  - {name: volunteers, count: 52000, nat: *relay_nat, start: 38s..88s, site_count: 50}
config:
  client: {max_matches: 1}
clients:
  - name: first
    count: 30000
    nat: &client_nat {addr: 10%, port: 72%, sym-random: 18%}
    start: 10s..35s
    traffic: [{kind: download, size: 1GB, rate: 64kbit, interval: 200ms}]
  - name: later
    count: 50000
    nat: *client_nat
    start: 60s..105s
    traffic:
      - {weight: 3, kind: chat, interval: 5s}
      - {weight: 1, kind: download, size: 1GB, rate: 240kbit, interval: 200ms}
phases:
  - {name: ramp, start: 0s}
  - {name: site_loss, start: 115s}
timeline:
  - {at: 115s, spread: 3s, action: {close: 1, blackhole: 1}, target: site}
expect:
  site_loss.stall.p99_s: {max: 5}
  streams.broken.other_owner: {max: 0}
