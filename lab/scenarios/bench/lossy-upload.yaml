# A 5 MB upload on the lossy profile.
seed: 1
duration: 400s
servers:
  link: {delay: 5ms}
relays:
  - count: 8
    capacity: 4
    link: {delay: 15ms, up: 5Mbit, down: 50Mbit}
clients:
  - count: 1
    link: {delay: 50ms, up: 5Mbit, down: 20Mbit, loss: 1%}
    traffic:
      - {kind: upload, size: 5MB}
expect:
  streams.broken: {max: 0}
  streams.complete: {min: 1}
  traffic.upload.time.max_s: {max: 35}
