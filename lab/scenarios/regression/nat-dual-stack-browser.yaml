# STUN answers these browser relays 80 ms later over IPv4 than over IPv6. The clients have only IPv4.
seed: 1
duration: 40s
dns: true
servers: {link: {delay: 5ms}}
relays:
  - {name: chromium, count: 1, nat: port, implementation: chromium, ipv6: true, link: &link {delay: 10ms, ipv4_delay: 40ms}}
  - {name: firefox, count: 1, nat: port-random, implementation: firefox, ipv6: true, link: *link}
clients:
  - {count: 6, nat: port, link: {delay: 30ms}, traffic: [{kind: download, size: 50kB}]}
expect:
  traffic.download.completed: {min: 6}
  matches.by_pair.port.port.carried_data: {min: 1}
  matches.by_pair.port.port-random.carried_data: {min: 1}
