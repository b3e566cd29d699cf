# One node on 2 cores beside Snowflake's broker, over HTTP/1.1 keep-alive. The
# first window measures memory. Each later one allows more offers in flight, at a
# rate that neither broker reaches, until it saturates. The generator needs 3 more cores.
name: broker-compare-two-cores
kind: broker
seed: 1
duration: 55s
ramp: 10s
transport: http1
compare_runs: 3
brokers: {count: 1, cores: 2}
# The answer delay avoids a race in which Snowflake drops an instant answer.
relays: {count: 15000, capacity: 1, half_life: 0s, answer_delay: 10ms, slow_share: 0, open_share: 1, symmetric_share: 0}
clients: {open_share: 0, symmetric_share: 0}
events:
  - {at: 25s, action: offers, rate: 40000, duration: 5s, max_in_flight: 80}
  - {at: 30s, action: offers, rate: 40000, duration: 5s, max_in_flight: 130}
  - {at: 35s, action: offers, rate: 40000, duration: 5s, max_in_flight: 190}
  - {at: 40s, action: offers, rate: 40000, duration: 5s, max_in_flight: 280}
  - {at: 45s, action: offers, rate: 40000, duration: 5s, max_in_flight: 420}
  - {at: 50s, action: offers, rate: 40000, duration: 5s, max_in_flight: 600}
windows:
  - {name: idle, from: 12s, to: 25s}
  - {name: in_flight_0080, from: 26s, to: 30s}
  - {name: in_flight_0130, from: 31s, to: 35s}
  - {name: in_flight_0190, from: 36s, to: 40s}
  - {name: in_flight_0280, from: 41s, to: 45s}
  - {name: in_flight_0420, from: 46s, to: 50s}
  - {name: in_flight_0600, from: 51s, to: 55s}
expect:
  ratio.matches_per_s: {min: 2}
  ratio.kib_per_held_poll: {max: 0.5}
