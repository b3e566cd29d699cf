# client/udp-block-recovery.yaml with a shorter block. When it ends, the next measurement
# of the clients' class is far off, and only the open relays can serve them.
seed: 106
duration: 75s
servers: {link: {delay: 8ms}}
relays:
  - {count: 6, nat: {addr: 1, port: 2}, link: {delay: 10ms..40ms}}
clients:
  - {count: 5, nat: sym-random, link: {delay: 60ms}, traffic: [{kind: download, size: 100kB}]}
timeline:
  - {action: censor, target: all, protocol: udp, for: 45s}
expect:
  traffic.download.completed: {min: 5}
  clients.launch_to_first_byte.max_s: {max: 60}
