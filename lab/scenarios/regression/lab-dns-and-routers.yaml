# Servers are found by name, through every kind of router, while one front's name is poisoned and the bridge is briefly starved.
seed: 1
duration: 60s
dns: true
servers: {fronts: 2, link: {delay: 5ms}}
relays:
  - {count: 4, nat: addr, ipv6: true, link: {delay: 10ms, ipv4_delay: 30ms}}
clients:
  - {name: block, count: 1, nat: "port+cgnat:sym-block", router: {block_size: 2048, mapping_limit: 256}, traffic: &traffic [{kind: download, size: 100kB}]}
  - {name: busy, count: 1, nat: sym-sequential, router: {background_flows: 100}, traffic: *traffic}
  - {name: translated, count: 1, nat: port, nat64: true, traffic: *traffic}
timeline:
  - {action: poison-dns, target: front-1, answer: 10.10.34.35}
  - {action: starve, target: bridge, cpu: 10%, for: 2s}
expect:
  traffic.download.completed: {min: 3}
  dns.queries.bridge: {min: 1}
