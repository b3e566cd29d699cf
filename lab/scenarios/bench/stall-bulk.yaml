# Relay losses during downloads that fill their paths. One site of five is lost every 12 s.
seed: 1
duration: 195s
servers:
  link: {delay: 5ms}
relays:
  - &relays
    name: site-a
    site: a
    count: 10
    capacity: 1
    link: {delay: 15ms, up: 5Mbit, down: 50Mbit}
    replace_after: 0s
  - {<<: *relays, name: site-b, site: b}
  - {<<: *relays, name: site-c, site: c}
  - {<<: *relays, name: site-d, site: d}
  - {<<: *relays, name: site-e, site: e}
clients:
  - count: 6
    link: {delay: 50ms, up: 5Mbit, down: 20Mbit}
    traffic:
      - {kind: download, size: 10GB}
timeline:
  - {at: 15s, every: 60s, target: site-a, action: &losses {close: 35%, kill: 20%, blackhole: 30%, freeze: 15%}}
  - {at: 27s, every: 60s, target: site-b, action: *losses}
  - {at: 39s, every: 60s, target: site-c, action: *losses}
  - {at: 51s, every: 60s, target: site-d, action: *losses}
  - {at: 63s, every: 60s, target: site-e, action: *losses}
expect:
  streams.broken: {max: 0}
  stall.count: {min: 40}
  stall.p99_s: {max: 1}
