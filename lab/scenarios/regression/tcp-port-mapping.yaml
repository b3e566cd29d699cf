# The clients have no UDP, and need a slot of every relay. Each relay accepts TCP only through its
# router's forwarded port.
seed: 1
duration: 60s
warmup: 6s
deployment: {standby: false}
servers: {link: {delay: 5ms}}
config: {client: {max_matches: 1}}
relays:
  - {name: pmp, count: 1, capacity: 3, nat: port, router: {port_mapping: nat-pmp}, link: &relay {delay: 15ms}}
  - {name: upnp, count: 1, capacity: 3, nat: port-random, router: {port_mapping: upnp}, link: *relay}
  - {name: fixed, count: 1, capacity: 3, nat: sym-random, router: {forwarded_port: 4500}, config: {udp_port: 4500}, link: *relay}
clients:
  - {count: 7, nat: blocked, link: {delay: 50ms}, traffic: [{kind: chat, interval: 1s, duration: 20s}]}
expect:
  matches.by_pair.blocked.port.carried_data: {min: 1}
  matches.by_pair.blocked.port-random.carried_data: {min: 1}
  matches.by_pair.blocked.sym-random.carried_data: {min: 1}
  traffic.chat.completed: {min: 7}
  streams.broken: {max: 0}
