# A download on a 200 kbit/s client link while relays vanish with a half-life of five minutes. It takes about 45 minutes.
seed: 1
duration: 60m
servers:
  link: {delay: 5ms}
relays:
  - count: 12
    link: {delay: 15ms, up: 5Mbit, down: 50Mbit}
    lifetime: half-life(5m)
    loss: {close: 35%, kill: 20%, blackhole: 30%, freeze: 15%}
    replace_after: 1s
clients:
  - count: 1
    link: {delay: 50ms, up: 200kbit, down: 200kbit, queue: 500ms}
    traffic:
      - {kind: download, size: 50MB}
expect:
  streams.broken: {max: 0}
  traffic.download.completed: {min: 1}
  stall.count: {min: 6}
  slots.per_session: {max: 2.2}
