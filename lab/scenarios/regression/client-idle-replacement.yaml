# An idle session replaces both of its relays. That may cost 12.5 kB each beside 170 bytes a second of keepalives, over the 40 s that count as idle.
seed: 20
duration: 57s
servers: {link: {delay: 5ms}}
relays:
  - {count: 8, link: {delay: 10ms}, replace_after: 0s}
clients:
  - {count: 3, link: {delay: 30ms}, traffic: [{kind: chat, interval: 10m}]}
timeline:
  - {at: 22s, action: kill, target: active}
expect:
  relays.lost: {min: 1}
  wire.idle_bytes_per_s: {max: 795}
