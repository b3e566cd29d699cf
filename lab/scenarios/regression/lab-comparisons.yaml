# The workloads that benchmarks compare with direct TCP complete, with and without a client.
seed: 1
duration: 120s
servers: {link: {delay: 1ms}}
relays:
  - {count: 2, link: {delay: 2ms}, traffic: [{kind: upload, name: volunteer, size: 100kB}]}
clients:
  - {name: tunnel, count: 1, link: {delay: 5ms}, traffic: [{kind: page, start: 3s}, {kind: tls-burst}, {kind: packages, proxy: http}]}
  - {name: direct, direct: true, count: 1, traffic: [{kind: download, name: direct, size: 1MB}]}
ratios:
  bytes: [wire.by_cohort.tunnel.bytes_per_payload_byte, wire.by_cohort.direct.bytes_per_payload_byte]
expect:
  traffic.page.completed: {min: 1}
  traffic.tls-burst.object_time.count: {min: 20}
  traffic.packages.completed: {min: 1}
  traffic.volunteer.completed: {min: 2}
  traffic.direct.completed: {min: 1}
  payload.bytes: {min: 1500000, max: 1500000}
  ratio.bytes: {min: 1}
