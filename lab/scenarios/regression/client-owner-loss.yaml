# A bridge loses power while every relay slot is taken. Its users open new connections long before their old session breaks.
seed: 1
duration: 35s
servers: {bridges: 2, link: {delay: 5ms}}
relays:
  - {count: 3, link: {delay: 15ms}}
clients:
  - count: 12
    config: {max_matches: 1}
    link: {delay: 50ms}
    traffic: [{kind: chat, interval: 5s}, {kind: download, name: later, size: 1kB, start: 12.5s}]
timeline:
  - {at: 12s, action: blackhole, target: bridge-1}
expect:
  events.client.session_created: {min: 13}
  traffic.later.completed: {min: 12}
