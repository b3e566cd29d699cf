# One client downloads 50 MB. The round trip to the bridge is 170 ms, and relay uplinks are the bottleneck.
# The origin is 100 ms beyond the exit.
seed: 1
duration: 300s
servers:
  link: {delay: 5ms}
origin: {link: {delay: 45ms}}
relays:
  - count: 8
    capacity: 4
    link: {delay: 15ms, up: 5Mbit, down: 50Mbit}
clients:
  - count: 1
    link: {delay: 50ms, up: 5Mbit, down: 20Mbit}
    traffic:
      - {kind: download, size: 50MB}
expect:
  served.share: {min: 1}
  streams.complete: {min: 1}
  streams.broken: {max: 0}
  traffic.download.time.max_s: {max: 35}
  wire.relay_sent_bytes_per_payload_byte: {max: 1.15}
