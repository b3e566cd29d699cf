# A censor blocks the fronts, and the clients then lose their link for 52 s. No relay leaves, so their carriers must last.
seed: 8102
duration: 80s
servers: {link: {delay: 5ms}}
deployment: {standby: false}
config:
  client: {max_matches: 1}
relays:
  - {count: 3, capacity: 1, nat: port, implementation: {native: 1, chromium: 1, firefox: 1}, link: {delay: 20ms}}
clients:
  - {count: 3, nat: port, link: {delay: 40ms}, traffic: [{kind: chat, interval: 500ms}]}
timeline:
  - {at: 8s, action: censor, target: front}
  - {at: 10s, action: blackhole, target: client, for: 52s}
expect:
  streams.broken: {max: 0}
  traffic.chat.longest_wait.max_s: {max: 60}
