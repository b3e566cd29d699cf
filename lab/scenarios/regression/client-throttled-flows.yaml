# The censor slows each flow once it has carried 2 MB. On its first two flows the download would take over six minutes.
seed: 1
duration: 58s
servers: {link: {delay: 5ms}}
relays:
  - {count: 8, link: {delay: 15ms}}
clients:
  - {count: 1, config: {max_matches: 2}, link: {delay: 50ms, down: 10Mbit}, traffic: [{kind: download, size: 16MB}]}
timeline:
  - {action: censor, target: relay, rate: 128kbit, after_flow_size: 2MB}
expect:
  traffic.download.completed: {min: 1}
  censor.dropped_packets: {min: 1}
