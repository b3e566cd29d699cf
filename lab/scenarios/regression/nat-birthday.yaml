# No relay is open and the clients' ports are random. Each kind of relay must serve one client.
# The duration allows four attempts, each of which succeeds nine times of ten.
seed: 1
duration: 55s
deployment: {birthday_punching: true}
servers: {link: {delay: 5ms}}
relays:
  - {count: 3, capacity: 1, nat: port, implementation: {native: 1, chromium: 1, firefox: 1}, link: {delay: 15ms}}
clients:
  - {count: 3, nat: sym-random, link: {delay: 50ms, up: 5Mbit, down: 20Mbit}, traffic: [{kind: chat, interval: 1s}]}
expect:
  served.share: {min: 1}
