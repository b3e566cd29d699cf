# Chat during a download on the good profile.
seed: 1
duration: 55s
servers:
  link: {delay: 5ms}
relays:
  - count: 8
    capacity: 4
    link: {delay: 15ms, up: 5Mbit, down: 50Mbit}
clients:
  - count: 1
    link: {delay: 50ms, up: 5Mbit, down: 20Mbit}
    traffic:
      - {kind: download, size: 1GB}
      - {kind: chat, start: 10s, duration: 30s}
expect:
  streams.broken: {max: 0}
  traffic.chat.completed: {min: 1}
  traffic.chat.rtt.p99_s: {max: 0.45}
