# The client's CPU for a download that fills 100 Mbit/s. Seconds per GB are milliseconds per MB.
seed: 1
duration: 30s
servers: {link: {delay: 5ms}}
relays:
  - {count: 3, nat: port, link: {delay: 10ms, up: 200Mbit, down: 200Mbit}}
clients:
  - {count: 1, link: {delay: 25ms, up: 20Mbit, down: 100Mbit}, traffic: [{kind: download, size: 250MB}]}
show: [traffic.download.rate.p50_mbit]
expect:
  client.cpu_s_per_gb: {max: 30}
