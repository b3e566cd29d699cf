# 30 packages of 20 kB by plain HTTP, one after another: through the HTTP proxy and through SOCKS.
seed: 1
servers: {link: {delay: 5ms}}
duration: 180s
relays:
  - {count: 4, link: {delay: 15ms, up: 20Mbit, down: 50Mbit}}
clients:
  - {name: http, count: 1, link: &link {delay: 50ms, up: 5Mbit, down: 20Mbit}, traffic: [&packages {kind: packages, name: http, proxy: http, objects: 30, size: 600kB, start: 5s, count: 3}]}
  - {name: socks, count: 1, link: *link, traffic: [{<<: *packages, name: socks, proxy: socks5}]}
ratios:
  time: [traffic.http.time.p50_s, traffic.socks.time.p50_s]
show: [traffic.http.time.p50_s, traffic.socks.time.p50_s]
expect:
  ratio.time: {max: 1.2}
