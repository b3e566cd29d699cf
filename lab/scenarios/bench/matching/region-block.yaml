# The network of regions.yaml, with room in each region for its share of a lost one.
# A censor blocks the fronts, probes and relays of one region, and later of another.
# A user who loses the relay and the standby together stalls for over 2 s. Compare with --set servers.omit_regions=true.
seed: 1
duration: 70s
region_delays:
  users: {europe: 47ms, asia: 72ms, america: 97ms}
  europe: {asia: 70ms, america: 38ms}
  asia: {america: 113ms}
servers: {brokers: 3, cell_size: 1, bridges: 6, fronts: 3, probes: 3, regions: [europe, asia, america], link: {delay: 3ms}}
relays:
  - {name: europe, region: europe, count: 16, nat: port, link: {delay: 6ms}}
  - {name: asia, region: asia, count: 16, nat: port, link: {delay: 6ms}}
  - {name: america, region: america, count: 16, nat: port, link: {delay: 6ms}}
clients:
  - {region: users, count: 60, nat: port, start: 0s..10s, traffic: [{kind: chat, interval: 200ms}]}
timeline:
  - {at: 25s, action: censor, target: "region:europe", for: 12s}
  - {at: 50s, action: censor, target: "region:america", for: 12s}
phases: [{name: europe, start: 0s}, {name: america, start: 45s}]
show: [europe.stall.count, europe.stall.max_s, america.stall.count, america.stall.max_s]
expect:
  streams.broken: {max: 0}
  stall.max_s: {max: 2}
