# A censor polices each user's UDP to 24 kbit/s, and no relay accepts TCP. The standby carries the downloads.
seed: 43
duration: 60s
servers: {link: {delay: 8ms}}
relays:
  - {count: 20, nat: port, link: {delay: 15ms, up: 20Mbit}}
clients:
  - {count: 6, nat: port, link: {delay: 60ms..120ms, jitter: 20ms, down: 2Mbit, up: 2Mbit, loss: 0.5%, queue: 400ms}, traffic: [{kind: download, size: 1GB, start: 5s}]}
timeline:
  - {action: censor, target: all, protocol: udp, except_dns: true, rate: 24kbit, per_client: true}
expect:
  streams.broken: {max: 0}
  traffic.download.rate.p50_mbit: {min: 1}
