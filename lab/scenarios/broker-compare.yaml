# One node on 4 cores beside Snowflake's broker, over HTTP/1.1 keep-alive. The
# first window measures memory. Each later one allows more offers in flight, at a
# rate that neither broker reaches, until it saturates. The generator needs 5 more cores.
name: broker-compare
kind: broker
seed: 1
duration: 55s
ramp: 10s
transport: http1
compare_runs: 3
brokers: {count: 1, cores: 4}
# The answer delay avoids a race in which Snowflake drops an instant answer.
relays: {count: 15000, capacity: 1, half_life: 0s, answer_delay: 10ms, slow_share: 0, open_share: 1, symmetric_share: 0}
clients: {open_share: 0, symmetric_share: 0}
events:
  - {at: 25s, action: offers, rate: 80000, duration: 5s, max_in_flight: 150}
  - {at: 30s, action: offers, rate: 80000, duration: 5s, max_in_flight: 250}
  - {at: 35s, action: offers, rate: 80000, duration: 5s, max_in_flight: 350}
  - {at: 40s, action: offers, rate: 80000, duration: 5s, max_in_flight: 500}
  - {at: 45s, action: offers, rate: 80000, duration: 5s, max_in_flight: 750}
  - {at: 50s, action: offers, rate: 80000, duration: 5s, max_in_flight: 1100}
windows:
  - {name: idle, from: 12s, to: 25s}
  - {name: in_flight_0150, from: 26s, to: 30s}
  - {name: in_flight_0250, from: 31s, to: 35s}
  - {name: in_flight_0350, from: 36s, to: 40s}
  - {name: in_flight_0500, from: 41s, to: 45s}
  - {name: in_flight_0750, from: 46s, to: 50s}
  - {name: in_flight_1100, from: 51s, to: 55s}
expect:
  ratio.matches_per_s: {min: 2}
  ratio.kib_per_held_poll: {max: 0.5}
