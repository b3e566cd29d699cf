# The model of journal/regions.md: users are 100, 150 and 200 ms from three regions with 45%, 15% and 40% of the relays.
# For the round trip without region awareness, add --set servers.omit_regions=true.
seed: 1
duration: 50s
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
  - {region: users, count: 60, nat: port, start: 0s..10s, traffic: [{kind: chat, interval: 500ms, start: 15s, duration: 20s}]}
show: [traffic.chat.rtt.mean_s, traffic.chat.rtt.p50_s, traffic.chat.rtt.p90_s, slots.per_session, standby.byte_share]
expect:
  streams.broken: {max: 0}
  traffic.chat.rtt.mean_s: {max: 0.2}
