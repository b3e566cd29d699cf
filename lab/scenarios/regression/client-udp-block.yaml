# All client UDP is dropped for 25 s. The clients take few slots meanwhile, and connect once it passes again.
seed: 106
duration: 55s
servers: {link: {delay: 8ms}}
relays:
  - {count: 6, nat: {addr: 1, port: 2}, link: {delay: 20ms}}
clients:
  - {count: 3, nat: sym-random, link: {delay: 60ms}, traffic: [{kind: download, size: 100kB}]}
timeline:
  - {action: censor, target: all, protocol: udp, for: 25s}
expect:
  traffic.download.completed: {min: 3}
  clients.udp_warnings: {min: 3}
  matches.count: {max: 18}
