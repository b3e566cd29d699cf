# A download and chat through a relay over TCP, beside the same by direct TCP, whose link includes
# the detour through the relay. Vary clients.0.link.loss and clients.1.link.loss together.
seed: 1
duration: 60s
deployment: {standby: false}
servers: {link: {delay: 5ms}}
relays:
  - {count: 8, capacity: 1, link: {delay: 15ms, up: 50Mbit, down: 100Mbit}}
clients:
  - name: tunnel
    count: 3
    link: {delay: 50ms, up: 5Mbit, down: 20Mbit, loss: 1%}
    traffic:
      - {kind: download, name: tunnel, start: 8s, size: 30MB}
      - {kind: chat, name: tunnel_chat, start: 10s, duration: 10s}
  - name: direct
    count: 3
    direct: true
    link: {delay: 80ms, up: 5Mbit, down: 20Mbit, loss: 1%}
    traffic:
      - {kind: download, name: direct, start: 8s, size: 30MB}
      - {kind: chat, name: direct_chat, start: 10s, duration: 10s}
timeline:
  - {action: censor, target: all, protocol: udp, clients: tunnel}
ratios:
  goodput: [traffic.direct.time.p50_s, traffic.tunnel.time.p50_s]
show: [traffic.tunnel.time.max_s, traffic.tunnel_chat.rtt.p50_s, traffic.tunnel_chat.rtt.p99_s, traffic.direct_chat.rtt.p50_s, traffic.direct_chat.rtt.p99_s, matches.tcp.count]
expect:
  streams.broken: {max: 0}
  ratio.goodput: {min: 0.85}
