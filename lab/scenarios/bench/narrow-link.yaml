# Downloads on a link of 1 Mbit/s with 2% loss, so the rate in Mbit/s is the share of the link. Direct TCP runs beside them.
seed: 1
servers: {link: {delay: 5ms}}
duration: 65s
relays:
  - {count: 8, link: {delay: 15ms, up: 10Mbit, down: 50Mbit}}
clients:
  - {count: 3, link: &link {delay: 100ms, jitter: 20ms, up: 400kbit, down: 1Mbit, loss: 2%, queue: 500ms}, traffic: [{kind: download, size: 1GB, start: 5s}]}
  - {name: direct, direct: true, count: 3, link: {<<: *link, delay: 140ms}, traffic: [{kind: download, name: direct, size: 1GB, start: 5s}]}
show: [traffic.direct.rate.p50_mbit, traffic.download.rate.min_mbit]
expect:
  traffic.download.rate.p50_mbit: {min: 0.8}
