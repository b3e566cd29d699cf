# 1 MB and 5 MB from an origin 100 ms beyond the exit, through a client and by direct TCP with BBR.
# The direct host's link includes the relay's detour and uplink, so both have the same round trip and rate.
# Direct TCP is slower than a plain proxy here, because its slow start spans both round trips.
seed: 1
duration: 120s
servers: {link: {delay: 5ms}}
origin: {link: {delay: 45ms}}
relays:
  - {count: 6, link: {delay: 10ms, up: 50Mbit, down: 100Mbit}}
clients:
  - name: tunnel
    count: 1
    link: {delay: 25ms, up: 20Mbit, down: 50Mbit}
    traffic:
      - &small {kind: download, name: small, size: 1MB, start: 5s, count: 5, pause: 1s}
      - &large {kind: download, name: large, size: 5MB, start: 30s, count: 5, pause: 1s}
  - name: direct
    direct: true
    count: 1
    link: {delay: 55ms, up: 20Mbit, down: 50Mbit}
    traffic: [{<<: *small, name: direct_small}, {<<: *large, name: direct_large}]
ratios:
  small: [traffic.small.time.p50_s, traffic.direct_small.time.p50_s]
  large: [traffic.large.time.p50_s, traffic.direct_large.time.p50_s]
show: [traffic.small.time.p50_s, traffic.large.time.p50_s]
expect:
  streams.broken: {max: 0}
  ratio.small: {max: 1}
  ratio.large: {max: 1}
