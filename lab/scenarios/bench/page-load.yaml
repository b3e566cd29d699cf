# Chromium loads 60 objects from 6 hosts over HTTP/2, at 170 ms and 1% loss, through a client and by direct TCP with BBR.
# The direct host's delay includes that of a relay and a bridge, so both have the same round trip to the site.
# The site is 100 ms beyond the exit.
seed: 1
servers: {link: {delay: 5ms}}
duration: 240s
origin: {link: {delay: 45ms}}
relays:
  - {count: 4, link: {delay: 15ms, up: 20Mbit, down: 50Mbit}}
clients:
  - name: tunnel
    count: 1
    link: &link {delay: 50ms, up: 5Mbit, down: 20Mbit, loss: 1%}
    traffic: [&page {kind: page, objects: 60, size: 1.6MB, start: 5s, count: 11, pause: 1s}]
  - {name: direct, direct: true, count: 1, link: {<<: *link, delay: 90ms}, traffic: [{<<: *page, name: direct}]}
ratios:
  time: [traffic.page.time.p50_s, traffic.direct.time.p50_s]
  bytes: [wire.by_cohort.tunnel.bytes_per_payload_byte, wire.by_cohort.direct.bytes_per_payload_byte]
show: [traffic.page.time.p50_s, traffic.direct.time.p50_s]
expect:
  traffic.page.completed: {min: 11}
  ratio.time: {max: 1.15}
  ratio.bytes: {max: 1.25}
