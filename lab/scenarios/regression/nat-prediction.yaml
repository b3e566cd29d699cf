# No relay is open. Every client is served only if each kind of relay guesses right for three of them.
seed: 1
duration: 30s
servers: {link: {delay: 5ms}}
relays:
  - {name: native, count: 1, capacity: 3, nat: port-collision, link: &relay {delay: 15ms}}
  - {name: chromium, count: 1, capacity: 3, nat: port, implementation: chromium, link: *relay}
  - {name: firefox, count: 1, capacity: 3, nat: port-random, implementation: firefox, link: *relay}
clients:
  - {name: sequential, count: 3, nat: sym-sequential, link: &client {delay: 50ms}, traffic: &traffic [{kind: chat, interval: 1s}]}
  - {name: busy, count: 2, nat: sym-sequential, router: {background_flows: 300}, link: *client, traffic: *traffic}
  - {name: block, count: 2, nat: sym-block, router: {mapping_limit: 256}, link: *client, traffic: *traffic}
  - {name: carrier, count: 2, nat: "port+cgnat:sym-block", router: {block_size: 2048}, link: *client, traffic: *traffic}
expect:
  served.share: {min: 1}
