# One download through three relays on random links, against each of them alone. Each seed is another set of links:
#   pathfrost-lab bench FILE --each-relay-alone traffic.download.rate.p50_mbit --repeats 30 --parallel 12
seed: 1
servers: {link: {delay: 5ms}}
duration: 35s
relays:
  - {count: 3, link: {delay: log(5ms..60ms), up: log(500kbit..20Mbit), down: 50Mbit, queue: [50ms, 100ms, 300ms, 1s]}}
clients:
  - count: 1
    start: 1s
    link: {delay: log(15ms..160ms), jitter: [0ms, 5ms..30ms], up: log(400kbit..5Mbit), down: log(1Mbit..20Mbit), queue: [100ms, 300ms, 1s], loss: [0%, log(0.1%..3%)], burst: [0ms, 40ms]}
    traffic: [{kind: download, size: 1GB, start: 4s}]
expect:
  streams.broken: {max: 0}
  traffic.download.rate.p50_mbit: {min: 0.1}
