# The operator's ordinary load, then the same on two nodes.
name: broker-steady
kind: broker
seed: 1
duration: 130s
brokers: {count: 3, cores: 4}
relays: {count: 60000}
clients: {sessions: 80000, spare_share: 0.5}
events:
  - {at: 90s, action: kill, node: 3}
windows:
  - {name: three_nodes, from: 55s, to: 90s}
  - {name: two_nodes, from: 100s, to: 130s}
expect:
  three_nodes.sessions: {min: 79000}
  three_nodes.broker_latency.p99_ms: {max: 10}
  two_nodes.sessions: {min: 79000}
  two_nodes.broker_latency.p99_ms: {max: 10}
  # An upper bound: it adds the generator's queueing and four network crossings.
  three_nodes.observed_broker_latency.p99_ms: {max: 10}
  two_nodes.observed_broker_latency.p99_ms: {max: 10}
