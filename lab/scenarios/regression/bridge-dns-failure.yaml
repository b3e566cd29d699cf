# The name servers of one of two bridges fail 15 s before its cache expires. Its users' later connections must open on the other.
seed: 1
duration: 70s
dns: true
servers: {bridges: 2, link: {delay: 5ms}}
deployment: {standby: false}
relays: [{count: 4, nat: port, site_count: 2, link: {delay: 20ms}}]
clients:
  - {count: 6, nat: port, link: {delay: 40ms}, traffic: [{kind: chat, interval: 1s}, {kind: download, size: 5kB, repeat: true, pause: 2s}]}
timeline:
  - {at: 45s, action: break-dns, target: bridge-1}
expect:
  streams.broken: {max: 0}
  streams.not_opened: {max: 0}
