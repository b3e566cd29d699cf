# The measured mix of routers: 1.75% of relays are open and 30% of clients symmetric. That two
# thirds of those have a sequential or port-block NAT is an assumption. 84% of the symmetric
# clients is then the maximum matching.
name: broker-real-mix
kind: broker
seed: 1
duration: 100s
relays: {count: 60000, open_share: 0.0175}
clients: {sessions: 80000, spare_share: 1, symmetric_share: 0.3, predictable_share: 0.667}
windows:
  - {name: arrival, from: 20s, to: 40s}
  - {name: steady, from: 70s, to: 100s}
expect:
  steady.connected_share.symmetric: {min: 0.8}
  steady.connected_share.port-restricted: {min: 0.99}
  steady.spare_held_share: {min: 0.99}
  steady.refusal_latency.p99_ms: {max: 50}
