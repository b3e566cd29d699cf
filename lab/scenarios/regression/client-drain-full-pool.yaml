# A bridge drains while every relay slot is taken. Its users open new connections over the relays that they hold.
seed: 1
duration: 30s
servers: {bridges: 2, link: {delay: 5ms}}
relays:
  - {count: 3, link: {delay: 15ms}}
clients:
  - count: 12
    config: {max_matches: 1}
    link: {delay: 50ms}
    traffic: [{kind: chat, interval: 2s}, {kind: download, name: later, size: 20kB, start: 16s}]
timeline:
  - {at: 15s, action: close, target: bridge-1}
expect:
  events.client.session_created: {min: 13}
  traffic.later.completed: {min: 12}
  streams.broken: {max: 0}
