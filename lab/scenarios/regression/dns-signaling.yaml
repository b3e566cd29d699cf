# Every front is blocked for two clients from the start, so they find their relays over DNS, through Unbound.
# They then lose those relays, with one of two gateways and one of three brokers gone, and must resume the same way.
seed: 4004
duration: 95s
dns: true
servers: {brokers: 3, fronts: 2, gateways: 2, link: {delay: 5ms}}
config: {client: {max_matches: 1}}
relays:
  - {name: first, count: 2, nat: port, site: a, link: {delay: 20ms}}
  - {name: later, count: 3, nat: port, site: b, start: 16s, link: {delay: 20ms}}
clients:
  - {count: 2, start: 1s, nat: port, link: {delay: 40ms}, traffic: [{kind: chat, interval: 500ms, duration: 25s}]}
timeline:
  - {action: censor, target: front}
  - {at: 19s, action: kill, target: gateway-1}
  - {at: 19s, action: kill, target: broker-1}
  - {at: 21s, action: kill, target: first}
expect:
  traffic.chat.completed: {min: 2}
  streams.broken: {max: 0}
  dns.signaling_queries: {min: 60}
