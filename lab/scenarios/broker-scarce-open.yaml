# With 2% open relays there are 4,800 slots for 14,400 symmetric clients. They
# must be refused without harm to the others.
name: broker-scarce-open
kind: broker
seed: 1
duration: 100s
brokers: {count: 3, cores: 4}
relays: {count: 60000, open_share: 0.02}
clients: {sessions: 80000, spare_share: 0.5}
windows:
  - {name: arrival, from: 20s, to: 40s}
  - {name: steady, from: 55s, to: 100s}
expect:
  arrival.served_share.port-restricted: {min: 0.999}
  arrival.served_share.open: {min: 0.999}
  arrival.served_share.symmetric: {min: 0.15, max: 0.5}
  steady.resume_time_port-restricted.p99_ms: {max: 2500}
  steady.refusal_latency.p99_ms: {max: 50}
  steady.observed_refusal_latency.p99_ms: {max: 50}
