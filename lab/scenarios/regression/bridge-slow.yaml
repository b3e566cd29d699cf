# The link of one of two bridges gets a delay of 2 s in each direction. It loses no packet, so no chat may break.
seed: 8107
duration: 85s
servers: {bridges: 2, link: {delay: 5ms}}
deployment: {standby: false}
relays: [{count: 6, nat: port, site_count: 3, link: {delay: 20ms}}]
clients:
  - {count: 6, nat: port, link: {delay: 40ms}, traffic: [{kind: chat, interval: 500ms}]}
timeline:
  - {at: 10s, action: link, target: bridge-1, link: {delay: 2s}}
expect:
  streams.broken: {max: 0}
