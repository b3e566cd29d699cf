# Matches per second against offered load, for any number of nodes. Each slot is
# free again at its answer. Needs about two generator cores per broker core.
name: broker-throughput
kind: broker
seed: 1
duration: 60s
ramp: 10s
brokers: {count: 1, cores: 4}
relays: {count: 60000, half_life: 0s, answer_delay: 10ms, slow_share: 0}
clients: {symmetric_share: 0}
events:
  - {at: 12s, action: offers, rate: 10000, duration: 6s, max_in_flight: 20000}
  - {at: 18s, action: offers, rate: 15000, duration: 6s, max_in_flight: 20000}
  - {at: 24s, action: offers, rate: 20000, duration: 6s, max_in_flight: 20000}
  - {at: 30s, action: offers, rate: 30000, duration: 6s, max_in_flight: 20000}
  - {at: 36s, action: offers, rate: 45000, duration: 6s, max_in_flight: 20000}
  - {at: 42s, action: offers, rate: 60000, duration: 6s, max_in_flight: 20000}
  - {at: 48s, action: offers, rate: 80000, duration: 6s, max_in_flight: 20000}
  - {at: 54s, action: offers, rate: 110000, duration: 6s, max_in_flight: 20000}
windows:
  - {name: rate_010000, from: 13s, to: 18s}
  - {name: rate_015000, from: 19s, to: 24s}
  - {name: rate_020000, from: 25s, to: 30s}
  - {name: rate_030000, from: 31s, to: 36s}
  - {name: rate_045000, from: 37s, to: 42s}
  - {name: rate_060000, from: 43s, to: 48s}
  - {name: rate_080000, from: 49s, to: 54s}
  - {name: rate_110000, from: 55s, to: 60s}
