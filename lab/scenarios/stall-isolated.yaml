# Relay losses that rarely overlap in one session, with relays to spare: the case
# that is kindest to Snowflake. bench/stall.yaml has heavy churn.
seed: 1
duration: 300s
servers:
  link: {delay: 5ms}
relays:
  - count: 60
    link: {delay: 15ms, up: 5Mbit, down: 50Mbit}
    replace_after: 0s
clients:
  - count: 24
    link: {delay: 50ms, up: 5Mbit, down: 20Mbit}
    start: 0s..10s
    traffic:
      - {kind: download, size: 1GB, rate: 50kB/s}
timeline:
  - {at: 25s, every: 2s..4s, target: active, count: 1, action: {close: 35%, kill: 20%, blackhole: 30%, freeze: 15%}}
expect:
  stall.count: {min: 50}
  streams.broken: {max: 0}
