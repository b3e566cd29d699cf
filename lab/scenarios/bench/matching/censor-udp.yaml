# All UDP is blocked, no relay accepts TCP, and there is no standby. The client must say so, back off and leave the relays free.
seed: 1
duration: 60s
servers:
  link: {delay: 5ms}
deployment: {standby: false}
relays:
  - count: 8
    nat: {addr: 1, port: 3}
    link: {delay: 15ms, up: 5Mbit, down: 50Mbit}
clients:
  - count: 1
    nat: port
    link: {delay: 50ms, up: 5Mbit, down: 20Mbit}
    traffic:
      - {kind: download, size: 1MB}
timeline:
  - {action: censor, target: all, protocol: udp}
expect:
  served.count: {max: 0}
  clients.udp_warnings: {min: 1}
  offers.udp.count: {max: 2}
  offers.tcp.count: {max: 16}
  slots.held_at_end: {max: 0}
  censor.dropped_packets: {min: 1}
