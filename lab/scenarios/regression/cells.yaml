# Three cells of one broker. The fronts are blocked and a cell dies, so the clients must replace their
# relays through their sessions, from the polls that the other cells hold. Then that cell returns empty.
seed: 1
duration: 80s
deployment: {standby: false}
servers: {brokers: 3, cell_size: 1, bridges: 2, link: {delay: 5ms}}
relays:
  - {name: first, count: 1, nat: port, site: a, link: {delay: 20ms}}
  - {name: second, count: 1, nat: port, site: b, link: {delay: 20ms}}
  - {name: idle, count: 6, nat: port, site: c, start: 8s, link: {delay: 20ms}}
clients:
  - {count: 3, nat: port, link: {delay: 40ms}, traffic: [{kind: chat, interval: 500ms, duration: 33s}]}
timeline:
  - {at: 12s, action: censor, target: front}
  - {at: 14s, action: kill, target: broker-1, for: 12s}
  - {at: 15s, action: kill, target: first}
  - {at: 28s, action: kill, target: second}
expect:
  traffic.chat.completed: {min: 3}
  streams.broken: {max: 0}
