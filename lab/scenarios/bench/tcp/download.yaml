# Downloads through a relay over TCP, alone and beside chat, and the same by direct TCP. The direct
# link includes the detour through the relay. Set the loss in clients.0.link and clients.2.link.
seed: 1
duration: 60s
servers: {link: {delay: 5ms}}
relays:
  - {count: 16, capacity: 1, link: {delay: 15ms, up: 50Mbit, down: 100Mbit}}
clients:
  - name: tunnel
    count: 2
    nat: blocked
    link: &access {delay: 50ms, up: 5Mbit, down: 20Mbit, loss: 1%}
    traffic: [{kind: download, name: tunnel, start: 6s, size: 30MB}]
  - name: tunnel-chat
    count: 2
    nat: blocked
    link: *access
    traffic:
      - {kind: download, name: tunnel_beside_chat, start: 6s, size: 30MB}
      - {kind: chat, name: tunnel_chat, start: 8s, duration: 12s}
  - name: direct
    count: 2
    direct: true
    link: {delay: 80ms, up: 5Mbit, down: 20Mbit, loss: 1%}
    traffic:
      - {kind: download, name: direct, start: 6s, size: 30MB}
      - {kind: chat, name: direct_chat, start: 8s, duration: 12s}
ratios:
  goodput: [traffic.direct.time.p50_s, traffic.tunnel.time.p50_s]
  goodput_beside_chat: [traffic.direct.time.p50_s, traffic.tunnel_beside_chat.time.p50_s]
show: [ratio.goodput_beside_chat, traffic.tunnel_chat.rtt.p50_s, traffic.tunnel_chat.rtt.p99_s, traffic.direct_chat.rtt.p50_s, traffic.direct_chat.rtt.p99_s]
expect:
  streams.broken: {max: 0}
  ratio.goodput: {min: 0.85}
