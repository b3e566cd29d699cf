# 200 MB through one relay with an uplink of 50 Mbit/s, which needs 35 s for it. The time has no target.
# The origin is 100 ms beyond the exit.
seed: 1
duration: 200s
servers:
  link: {delay: 5ms}
config:
  client: {max_matches: 1}
origin: {link: {delay: 45ms}}
relays:
  - count: 1
    link: {delay: 15ms, up: 50Mbit, down: 50Mbit}
clients:
  - count: 1
    link: {delay: 50ms, up: 5Mbit, down: 100Mbit}
    traffic:
      - {kind: download, size: 200MB}
expect:
  streams.broken: {max: 0}
  streams.complete: {min: 1}
  traffic.download.time.max_s: {min: 0}
