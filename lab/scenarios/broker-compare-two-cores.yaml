# One node on 2 cores beside Snowflake's broker, over HTTP/1.1 keep-alive. The
# first window measures memory; each later one offers a higher rate.
name: broker-compare-two-cores
kind: broker
seed: 1
duration: 50s
ramp: 10s
transport: http1
compare_runs: 3
brokers: {count: 1, cores: 2}
# The answer delay avoids a race in which Snowflake drops an instant answer.
relays: {count: 15000, capacity: 1, half_life: 0s, answer_delay: 10ms, slow_share: 0, open_share: 1, symmetric_share: 0}
clients: {open_share: 0, symmetric_share: 0}
events:
  - {at: 25s, action: offers, rate: 4000, duration: 5s, max_in_flight: 2000}
  - {at: 30s, action: offers, rate: 6000, duration: 5s, max_in_flight: 2000}
  - {at: 35s, action: offers, rate: 9000, duration: 5s, max_in_flight: 2000}
  - {at: 40s, action: offers, rate: 12000, duration: 5s, max_in_flight: 2000}
  - {at: 45s, action: offers, rate: 16000, duration: 5s, max_in_flight: 2000}
windows:
  - {name: idle, from: 12s, to: 25s}
  - {name: rate_04000, from: 26s, to: 30s}
  - {name: rate_06000, from: 31s, to: 35s}
  - {name: rate_09000, from: 36s, to: 40s}
  - {name: rate_12000, from: 41s, to: 45s}
  - {name: rate_16000, from: 46s, to: 50s}
expect:
  ratio.matches_per_s: {min: 2}
  ratio.kib_per_held_poll: {max: 0.5}
