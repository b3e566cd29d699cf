# A 50 MB download through browser relays only, behind mixed routers, while the tab
# that carries it is closed, navigated, frozen or killed every 12 s.
name: browser-churn
seed: 1
duration: 240s
servers:
  bridges: 3
  link: {delay: 5ms}
config:
  broker: {random_bridges: true}
relays:
  - name: chromium
    count: 8
    implementation: chromium
    nat: &routers {full: 1, addr: 1, port: 3, port-random: 2, port-collision: 1, sym-random: 1}
    link: &link {delay: 15ms, up: 5Mbit, down: 50Mbit}
  - name: firefox
    count: 6
    implementation: firefox
    nat: *routers
    link: *link
clients:
  - count: 1
    nat: port
    link: {delay: 50ms, up: 5Mbit, down: 20Mbit}
    traffic:
      - {kind: download, size: 50MB, rate: 500kB/s}
timeline:
  - {at: 10s, every: 48s, target: active, count: 1, action: close}
  - {at: 22s, every: 48s, target: active, count: 1, action: navigate}
  - {at: 34s, every: 48s, target: active, count: 1, action: freeze}
  - {at: 46s, every: 48s, target: active, count: 1, action: kill}
expect:
  streams.broken: {max: 0}
  stall.count: {min: 5}
