# The clients have an IPv6 address whose packets never arrive in time, and need port prediction on IPv4.
seed: 1
duration: 30s
servers:
  link: {delay: 5ms}
relays:
  - count: 8
    nat: port
    ipv6: true
    link: {delay: 15ms, up: 5Mbit, down: 50Mbit}
clients:
  - count: 2
    nat: sym-sequential
    ipv6: true
    start: 3s
    link: {delay: 50ms, ipv6_delay: 60s, up: 5Mbit, down: 20Mbit}
    traffic:
      - {kind: download, size: 200kB}
expect:
  traffic.download.completed: {min: 2}
