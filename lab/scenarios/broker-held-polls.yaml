# Ten times the operator's relays. Needs several generators.
name: broker-held-polls
kind: broker
seed: 1
duration: 90s
ramp: 40s
brokers: {count: 5, cores: 4}
relays: {count: 600000}
events:
  - {at: 60s, action: offers, rate: 5000, duration: 30s, max_in_flight: 50000}
windows:
  - {name: held, from: 60s, to: 90s}
expect:
  held.held_polls: {min: 590000}
  held.matches_per_s: {min: 4900}
