# Mixed traffic behind mixed routers while relays vanish, 45% of them silently.
seed: 1
duration: 90s
servers:
  brokers: 3
  bridges: 3
  link: {delay: 5ms}
config:
  broker: {random_bridges: true}
relays:
  - count: 30
    nat: {full: 10%, addr: 10%, port: 55%, port-random: 25%}
    site: {a: 4, b: 3, c: 2, d: 1}
    link: {delay: 15ms, up: 5Mbit, down: 50Mbit}
    lifetime: half-life(40s)
    loss: {close: 35%, kill: 20%, blackhole: 30%, freeze: 15%}
    replace_after: 1s
clients:
  - name: downloader
    count: 6
    nat: &routers {port: 70%, addr: 15%, sym-random: 15%}
    link: &link {delay: 50ms, up: 5Mbit, down: 20Mbit}
    start: 0s..5s
    traffic:
      - {kind: download, size: 3MB, rate: 100kB/s, repeat: true}
  - name: uploader
    count: 2
    nat: *routers
    link: *link
    start: 0s..5s
    traffic:
      - {kind: upload, size: 2MB, rate: 50kB/s, repeat: true}
  - name: listener
    count: 4
    nat: *routers
    link: *link
    start: 0s..5s
    traffic:
      - {kind: audio}
  - name: chatter
    count: 4
    nat: *routers
    link: *link
    start: 0s..5s
    traffic:
      - {kind: chat, interval: 100ms}
  - name: reader
    count: 4
    nat: *routers
    link: *link
    start: 0s..5s
    traffic:
      - {kind: web, size: log(100kB..1MB), repeat: true, pause: 2s..8s}
expect:
  stall.count: {min: 10}
  streams.broken: {max: 0}
  served.share: {min: 1}
