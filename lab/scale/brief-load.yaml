# 80,000 users and 60,000 relays, for `pathfrost-lab scale`: steady churn; then the 8,000 busiest relays vanish silently
# within 3 s; then a third of the bridges stop. The mix of symmetric routers is an assumption.
seed: 1
duration: 310s
servers: {brokers: 3, bridges: 60}
relays:
  - name: volunteers
    count: 60000
    nat: {addr: 1.75%, port: 98.25%}
    capacity: {4: 70%, 2: 20%, 1: 10%}
    link: {delay: 0ms..10ms, up: log(1Mbit..30Mbit), down: 50Mbit, loss: 0.1%, queue: 50ms..300ms}
    start: 0s..55s
    site_count: 50
    lifetime: half-life(5m)
    loss: {close: 55%, blackhole: 45%}
    replace_after: 0s
clients:
  - name: fixed
    count: 40000
    nat: {addr: 10%, port: 80%, sym-sequential: 3.3%, sym-block: 3.3%, sym-random: 3.4%}
    link: {delay: 5ms..25ms, up: 5Mbit, down: 30Mbit}
    start: 30s..100s
    # The mean is 44 kbit/s; 1% of the users ask for nearly half of it.
    traffic: &traffic
      - {weight: 76, kind: chat, interval: 5s}
      - {weight: 18, kind: download, size: 1GB, rate: 64kbit, interval: 200ms}
      - {weight: 5, kind: download, size: 1GB, rate: 256kbit, interval: 200ms}
      - {weight: 1, kind: download, size: 1GB, rate: 2000kbit, interval: 50ms}
  - name: mobile
    count: 40000
    nat: {port: 60%, sym-sequential: 13.3%, sym-block: 13.3%, sym-random: 13.4%}
    link: {delay: 60ms..160ms, jitter: 10ms..50ms, down: log(1Mbit..10Mbit), up: log(300kbit..2Mbit), loss: 0.5%..3%, burst: 20ms..50ms, queue: 200ms..1200ms}
    start: 30s..100s
    traffic: *traffic
phases:
  - {name: ramp, start: 0s}
  - {name: steady, start: 115s}
  # A stall that begins here can extend into the mass loss.
  - {name: before_loss, start: 167s}
  - {name: site_loss, start: 175s}
  - {name: recovery, start: 179s}
  - {name: bridge_loss, start: 215s}
  - {name: after, start: 235s}
timeline:
  - {at: 175s, spread: 3s, action: blackhole, target: volunteers, share: 13.33%, busiest: true, no_replacement: true}
  - {at: 215s, action: freeze, target: bridge, share: 33%}
show: [steady.stall.control.by_cohort.fixed.p99_s, steady.stall.control.by_cohort.mobile.p99_s]
expect:
  steady.network.added_delay.p99_s: {max: 0.05}
  streams.broken.other_owner: {max: 0}
  site_loss.stall.p99_s: {max: 1.8}
  new_connection.lost_owner.p99_s: {max: 3.5}
