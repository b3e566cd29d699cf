# The router passes no UDP, not even to the resolver, so the client must resolve the front's name over TCP.
seed: 1
duration: 60s
dns: true
relays:
  - {count: 1, link: {delay: 10ms}}
clients:
  - {count: 1, nat: blocked, link: {delay: 50ms}, traffic: [{kind: download, size: 100kB}]}
expect:
  traffic.download.completed: {min: 1}
