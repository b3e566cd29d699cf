# Users lose UDP in mid-use, and one never has it. They move to TCP relays, and those whose UDP returns move back
# before the TCP relays leave.
seed: 4001
duration: 75s
servers: {link: {delay: 8ms}}
relays:
  - {name: volunteers, count: 4, nat: port, link: {delay: 20ms}}
  - {name: open, count: 4, link: {delay: 20ms}}
clients:
  - {name: cut, count: 2, nat: port, link: {delay: 60ms}, traffic: [{kind: chat, interval: 500ms, duration: 45s}]}
  - {name: blocked, count: 1, nat: blocked, link: {delay: 60ms}, traffic: [{kind: download, size: 1MB}]}
timeline:
  - {at: 8s, action: censor, target: all, protocol: udp, clients: cut, for: 20s}
  - {at: 42s, action: kill, target: open}
expect:
  streams.broken: {max: 0}
  traffic.chat.completed: {min: 2}
  traffic.download.completed: {min: 1}
  traffic.chat.longest_wait.max_s: {max: 15}
  matches.tcp.carried_data: {min: 3}
