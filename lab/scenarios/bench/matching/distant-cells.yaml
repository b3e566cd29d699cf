# Three cells with 460 ms of round trip between any two servers, and no standby. A small pool churns while brokers and fronts fail.
seed: 1
duration: 180s
servers: {brokers: 6, cell_size: 2, bridges: 2, fronts: 2, link: {delay: 115ms}}
deployment: {standby: false}
relays:
  - {count: 10, nat: port, link: {delay: 10ms..40ms}, lifetime: half-life(15s), loss: {close: 40%, blackhole: 60%}, replace_after: 0s}
clients:
  - {count: 12, nat: port, start: 0s..5s, link: {delay: 10ms..60ms}, traffic: [{kind: chat, interval: 500ms}]}
timeline:
  - {at: 15s, every: 16s, for: 5s, action: freeze, target: broker, count: 2}
  - {at: 19s, every: 16s, for: 3s, action: kill, target: broker, count: 2}
  - {at: 23s, every: 16s, for: 6s, action: blackhole, target: broker, count: 1}
  - {at: 27s, every: 16s, for: 3s, action: kill, target: front, count: 1}
expect:
  streams.broken: {max: 0}
