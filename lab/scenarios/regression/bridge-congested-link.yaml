# A short congested-bridge.yaml, with limits that hold on a busy host: for 25 s the bridge's link carries a fifth of the demand.
seed: 1
duration: 40s
servers: {link: {delay: 5ms}}
relays:
  - {count: 32, link: {delay: 15ms, up: 10Mbit, down: 50Mbit}}
clients:
  - {name: downloader, count: 25, start: 0s..5s, link: &link {delay: 45ms}, traffic: [{kind: download, size: 1GB, rate: 50kB/s}]}
  - {name: chatter, count: 10, start: 0s..5s, link: *link, traffic: [{kind: chat, interval: 1s}]}
timeline:
  - {at: 12s, for: 25s, action: link, target: bridge, link: {up: 2Mbit, queue: 200ms}}
expect:
  streams.broken: {max: 0}
  traffic.chat.rtt.p90_s: {max: 2}
  traffic.download.longest_wait.max_s: {max: 15}
