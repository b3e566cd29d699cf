# The clients can use only open relays, and need every slot. Each relay is open only
# through its router's forwarded port, which all its clients share.
seed: 1
duration: 40s
warmup: 6s
servers: {link: {delay: 5ms}}
relays:
  - {name: pmp, count: 1, capacity: 2, nat: port, router: {port_mapping: nat-pmp}, link: &relay {delay: 15ms}}
  - {name: upnp, count: 1, capacity: 2, nat: port-random, router: {port_mapping: upnp}, link: *relay}
  - {name: fixed, count: 1, capacity: 2, nat: sym-random, router: {forwarded_port: 4500}, config: {udp_port: 4500}, link: *relay}
clients:
  - {count: 6, nat: sym-random, link: {delay: 50ms}, traffic: [{kind: chat, interval: 1s}]}
expect:
  matches.by_pair.sym-random.port.carried_data: {min: 2}
  matches.by_pair.sym-random.port-random.carried_data: {min: 2}
  matches.by_pair.sym-random.sym-random.carried_data: {min: 2}
  streams.broken: {max: 0}
