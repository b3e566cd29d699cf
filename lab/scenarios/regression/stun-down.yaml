# The only STUN servers go down, and then the clients' relays leave. Every router preserves ports.
# The remaining relays are a native one and a page. One client starts during the outage.
seed: 8105
duration: 80s
servers: {link: {delay: 5ms}}
relays:
  - {name: leaving, count: 2, nat: port, site_count: 2, link: {delay: 20ms}}
  - {name: native, count: 1, capacity: 1, nat: port, site: c, start: 4s, link: {delay: 20ms}}
  - {name: page, count: 1, implementation: chromium, nat: port, site: d, start: 4s, link: {delay: 20ms}}
clients:
  - {count: 2, nat: {port: 1, port-collision: 1}, config: {max_matches: 1}, link: {delay: 40ms}, traffic: [{kind: chat, interval: 500ms, duration: 28s}]}
  - {name: late, count: 1, nat: port, config: {max_matches: 1}, start: 26s, link: {delay: 40ms}, traffic: [{kind: download, size: 100kB}]}
timeline:
  - {at: 15s, action: blackhole, target: probe}
  - {at: 18s, action: kill, target: active}
expect:
  traffic.chat.completed: {min: 2}
  traffic.download.completed: {min: 1}
  traffic.chat.longest_wait.max_s: {max: 25}
