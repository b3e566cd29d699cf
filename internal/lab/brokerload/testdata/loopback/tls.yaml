# Every host has its own TLS connection to a real front.
name: tls
kind: broker
seed: 1
duration: 6s
ramp: 1s
transport: tls
servers: {brokers: 1, fronts: 1}
relays:
  - count: 30
    nat: port
clients:
  - count: 20
    nat: port
timeline:
  - {at: 3s, action: offer, target: client, per_second: 10, for: 1s, max_in_flight: 100}
phases:
  - {name: all, start: 0s, end: 6s}
expect:
  all.match_latency.count: {min: 20}
  all.unanswered_offers: {max: 0}
  all.front_peak_rss_mib: {min: 1}
