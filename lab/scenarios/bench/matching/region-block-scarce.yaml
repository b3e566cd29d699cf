# The network of regions.yaml, where Asia has few relays. A censor blocks each region's fronts, probes and relays in turn. A user who
# loses the relay and the standby together stalls for over 2 s. Compare with --set servers.omit_regions=true.
seed: 1
duration: 95s
region_delays:
  users: {europe: 47ms, asia: 72ms, america: 97ms}
  europe: {asia: 70ms, america: 38ms}
  asia: {america: 113ms}
servers: {brokers: 3, cell_size: 1, bridges: 6, fronts: 3, probes: 3, regions: [europe, asia, america], link: {delay: 3ms}}
relays:
  - {name: europe, region: europe, count: 18, nat: port, link: {delay: 6ms}}
  - {name: asia, region: asia, count: 6, nat: port, link: {delay: 6ms}}
  - {name: america, region: america, count: 16, nat: port, link: {delay: 6ms}}
clients:
  - {region: users, count: 60, nat: port, start: 0s..10s, traffic: [{kind: chat, interval: 200ms}]}
timeline:
  - {at: 25s, action: censor, target: "region:europe", for: 12s}
  - {at: 50s, action: censor, target: "region:asia", for: 12s}
  - {at: 75s, action: censor, target: "region:america", for: 12s}
phases: [{name: europe, start: 0s}, {name: asia, start: 45s}, {name: america, start: 70s}]
show: [stall.count, stall.p50_s, stall.p90_s, stall.max_s]
expect:
  streams.broken: {max: 0}
  stall.max_s: {max: 2}
