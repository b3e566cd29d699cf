# A censor rule and a partition each cut a session off from its only relay. Both must give a stall sample.
seed: 14
duration: 30s
servers: {link: {delay: 5ms}}
relays:
  - {count: 1, link: {delay: 10ms}}
clients:
  - {count: 1, link: {delay: 35ms}, traffic: [{kind: download, size: 1GB, rate: 10kB/s}]}
timeline:
  - {at: 10s, for: 1s, action: censor, target: relay}
  - {at: 24s, for: 1s, action: partition, target: relay, peer: client}
expect:
  stall.by_kind.censor.max_s: {min: 0.8}
  stall.by_kind.partition.max_s: {min: 0.8}
