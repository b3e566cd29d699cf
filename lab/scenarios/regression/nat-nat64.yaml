# IPv6-only clients behind NAT64 reach relays that have only IPv4, by hole punching and by prediction.
# The front and the STUN servers are listed as IPv4 addresses, which DNS64 cannot translate.
seed: 1
duration: 60s
servers: {link: {delay: 5ms}}
relays:
  - {count: 3, nat: port, link: {delay: 15ms}}
clients:
  - {count: 3, nat: {port: 1, sym-sequential: 1, sym-block: 1}, nat64: true, link: {delay: 50ms}, traffic: [{kind: download, size: 50kB}]}
expect:
  traffic.download.completed: {min: 3}
