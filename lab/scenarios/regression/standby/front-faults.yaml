# Users without UDP live on the standby. Their fronts are killed, paused and blocked in turn, and no chat breaks.
seed: 3901
duration: 50s
servers: {fronts: 4, bridges: 2, link: {delay: 8ms}}
relays:
  - {count: 2, config: {disable_tcp: true}, link: {delay: 20ms}}
clients:
  - {count: 6, nat: blocked, link: {delay: 60ms, loss: 1%}, traffic: [{kind: chat, interval: 500ms}]}
timeline:
  - {at: 10s, action: kill, target: front-1}
  - {at: 20s, action: freeze, target: front-2}
  - {at: 33s, action: censor, target: front-3}
expect:
  streams.broken: {max: 0}
  served.share: {min: 1}
  standby.byte_share: {min: 1}
