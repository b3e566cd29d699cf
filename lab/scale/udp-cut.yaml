# A censor cuts UDP for 30% of 80,000 users in mid-use, for `pathfrost-lab scale`. A twentieth of
# the relays accept TCP, so half of those users depend on the standby.
seed: 1
duration: 180s
relays:
  - {name: volunteers, count: 60000, nat: {none: 5%, addr: 5%, port: 90%}, start: 0s..50s, site_count: 50}
clients:
  - name: users
    count: 80000
    nat: {addr: 10%, port: 80%, sym-random: 10%}
    link: {delay: 40ms..100ms, up: 2Mbit, down: 8Mbit, loss: 0%..1%}
    start: 30s..95s
    traffic:
      - {weight: 3, kind: chat, interval: 5s}
      - {weight: 1, kind: download, size: 1GB, rate: 64kbit, interval: 200ms}
phases:
  - {name: ramp, start: 0s}
  - {name: udp_cut, start: 110s}
timeline:
  - {at: 110s, action: censor, target: all, protocol: udp, client_share: 30%}
expect:
  udp_cut.stall.p99_s: {max: 5}
  streams.broken.other_owner: {max: 0}
