# 10 MB through one relay of 5 Mbit/s, at 170 ms and 1% loss, beside direct TCP with the same bottleneck and round trip.
seed: 1
servers: {link: {delay: 5ms}}
duration: 120s
relays:
  - {count: 1, link: {delay: 15ms, up: 5Mbit, down: 50Mbit}}
clients:
  - {count: 1, link: {delay: 50ms, up: 5Mbit, down: 20Mbit, loss: 1%}, traffic: [{kind: download, size: 10MB, start: 4s}]}
  - {name: direct, direct: true, count: 1, link: {delay: 90ms, up: 5Mbit, down: 5Mbit, loss: 1%}, traffic: [{kind: download, name: direct, size: 10MB, start: 4s}]}
show: [traffic.direct.time.max_s]
expect:
  traffic.download.time.max_s: {max: 23}
