# Four downloads with different round trips share one relay that its volunteer has limited to 5 Mbit/s.
seed: 1
servers: {link: {delay: 5ms}}
duration: 50s
relays:
  - {count: 1, config: {max_mbit: 5}, link: {delay: 15ms, up: 50Mbit, down: 50Mbit}}
clients:
  - {count: 4, start: 0s..4s, link: {delay: 20ms..120ms, up: 5Mbit, down: 20Mbit}, traffic: [{kind: download, size: 1GB, start: 4s}]}
show: [traffic.download.rate.min_mbit, traffic.download.rate.max_mbit]
expect:
  traffic.download.smallest_share: {min: 0.2}
