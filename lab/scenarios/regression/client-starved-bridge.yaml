# The only bridge gets 2% of a core. No relay is lost, so new matches cannot help: each client has up to four, and may take three more.
seed: 1
duration: 50s
servers: {link: {delay: 5ms}}
relays:
  - {count: 12, link: {delay: 15ms}}
clients:
  - {count: 8, link: {delay: 45ms}, traffic: [{kind: download, size: 1GB, rate: 300kB/s}]}
timeline:
  - {at: 10s, for: 35s, action: starve, target: bridge, cpu: 2%}
expect:
  streams.broken: {max: 0}
  matches.count: {max: 56}
