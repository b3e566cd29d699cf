# 300 TLS connections at once, each for 2 kB, at 170 ms and 1% loss, through a client and by direct TCP.
seed: 1
servers: {link: {delay: 5ms}}
duration: 120s
relays:
  - {count: 4, link: {delay: 15ms, up: 20Mbit, down: 50Mbit}}
clients:
  - count: 1
    link: &link {delay: 50ms, up: 5Mbit, down: 20Mbit, loss: 1%}
    traffic: [&burst {kind: tls-burst, objects: 300, size: 600kB, start: 5s, count: 3, pause: 3s}]
  - {name: direct, direct: true, count: 1, link: {<<: *link, delay: 90ms}, traffic: [{<<: *burst, name: direct}]}
ratios:
  time: [traffic.tls-burst.object_time.p50_s, traffic.direct.object_time.p50_s]
show: [traffic.tls-burst.object_time.p50_s, traffic.direct.object_time.p50_s]
expect:
  traffic.tls-burst.completed: {min: 3}
  ratio.time: {max: 1.3}
