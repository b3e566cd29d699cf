# bench/volunteer-upload-25ms.yaml with a user who has no UDP.
seed: 1
deployment: {standby: false}
servers: {link: {delay: 5ms}}
duration: 65s
relays:
  - {count: 1, link: &uplink {delay: 15ms, up: 5Mbit, down: 50Mbit, queue: 25ms}, traffic: [&upload {kind: upload, name: volunteer, size: 1GB, start: 5s}]}
clients:
  - {count: 1, nat: blocked, link: {delay: 50ms, up: 5Mbit, down: 20Mbit}, traffic: [{kind: download, size: 1GB, start: 12s}]}
  - {name: alone, direct: true, count: 1, link: *uplink, traffic: [{<<: *upload, name: alone}]}
ratios:
  upload_kept: [traffic.volunteer.rate.p50_mbit, traffic.alone.rate.p50_mbit]
expect:
  ratio.upload_kept: {min: 0.6}
  traffic.download.rate.p50_mbit: {min: 0.5}
