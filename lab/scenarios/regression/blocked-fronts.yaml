# A censor blocks the fronts, and the connected clients then lose both of their relays, 13 s apart.
# A broker is frozen at the first loss. The clients must replace each relay through their sessions.
seed: 8103
duration: 80s
servers: {brokers: 3, link: {delay: 5ms}}
relays:
  - {name: first, count: 1, nat: port, site: a, link: {delay: 20ms}}
  - {name: second, count: 1, nat: port, site: b, link: {delay: 20ms}}
  - {name: idle, count: 4, nat: port, site: c, start: 8s, link: {delay: 20ms}}
clients:
  - {count: 2, nat: port, link: {delay: 40ms}, traffic: [{kind: chat, interval: 500ms, duration: 33s}]}
timeline:
  - {at: 12s, action: censor, target: front}
  - {at: 15s, action: kill, target: first}
  - {at: 16s, action: freeze, target: broker-1}
  - {at: 28s, action: kill, target: second}
expect:
  traffic.chat.completed: {min: 2}
  streams.broken: {max: 0}
  traffic.chat.longest_wait.max_s: {max: 7}
