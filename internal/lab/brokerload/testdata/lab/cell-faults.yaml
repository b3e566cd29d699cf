# Whole cells die, return empty, pause and are cut off, behind real fronts, while clients change
# their addresses and lose replies. Demand exceeds supply, so a repeated offer finds no other relay.
name: cell-faults
kind: broker
duration: 60s
ramp: 2s
servers: {brokers: 6, cell_size: 2, fronts: 2, bridges: 3}
relays:
  - count: 150
    nat: {addr: 20%, port: 70%, sym-random: 10%}
    lifetime: half-life(20s)
    loss: {close: 55%, blackhole: 45%}
    answer_delay: 500ms
    open_relays_in_one_cell: true
clients:
  - count: 700
    nat: {addr: 10%, port: 72%, sym-random: 18%}
    lost_reply_share: 0.2
    address_change_share: 0.3
timeline:
  - {at: 8s, action: kill, target: cell-0, for: 5s}
  - {at: 20s, action: partition, target: cell-1, peer: broker, for: 5s}
  - {at: 32s, action: freeze, target: cell-2, for: 4s}
  - {at: 42s, action: partition, target: cell-0, peer: broker, for: 4s, one_way: true}
  - {at: 52s, action: kill, target: cell-1}
phases:
  - {name: all, start: 5s, end: 60s}
expect:
  faults_injected: {min: 10}
  all.matches_per_s: {min: 5}
  all.refusals_per_s: {min: 5}
  all.connected_share.symmetric: {min: 0.2}
