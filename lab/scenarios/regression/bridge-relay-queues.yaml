# Downloads fill the long uplink queues of all relays. The bridge's link has no limit, so later users get the free slots at once.
seed: 1
duration: 25s
servers: {link: {delay: 5ms}}
relays:
  - {count: 6, nat: port, site_count: 3, link: {delay: 10ms..30ms, up: 1Mbit, down: 20Mbit, queue: 500ms}}
clients:
  - {name: downloader, count: 10, nat: port, link: {delay: 20ms..50ms, down: 10Mbit}, traffic: [{kind: download, size: 50MB}]}
  - {name: late, count: 2, start: 12s, nat: port, link: {delay: 20ms}, traffic: [{kind: chat, interval: 500ms}]}
expect:
  streams.broken: {max: 0}
  served.share: {min: 1}
