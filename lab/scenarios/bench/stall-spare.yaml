# The headline number with one loss at a time, 45% of them silent. Each session has relays in two of three sites,
# and every 12 s all relays of one site are lost and replaced.
seed: 1
duration: 195s
servers:
  link: {delay: 5ms}
relays:
  - &relays
    name: east
    site: east
    count: 14
    capacity: 4
    link: {delay: 15ms, up: 5Mbit, down: 50Mbit}
    replace_after: 0s
  - {<<: *relays, name: west, site: west}
  - {<<: *relays, name: north, site: north}
clients:
  - name: downloader
    count: 24
    link: &link {delay: 50ms, up: 5Mbit, down: 20Mbit}
    start: 0s..3s
    traffic:
      - {kind: download, size: 1GB, rate: 100kB/s}
  - name: listener
    count: 8
    link: *link
    start: 0s..3s
    traffic:
      - {kind: audio}
  - name: chatter
    count: 8
    link: *link
    start: 0s..3s
    traffic:
      - {kind: chat}
timeline:
  - {at: 15s, every: 36s, target: east, action: &losses {close: 35%, kill: 20%, blackhole: 30%, freeze: 15%}}
  - {at: 27s, every: 36s, target: west, action: *losses}
  - {at: 39s, every: 36s, target: north, action: *losses}
expect:
  streams.broken: {max: 0}
  served.share: {min: 1}
  stall.spare_held.count: {min: 500}
  stall.spare_held.p99_s: {max: 0.4}
  stall.by_kind.close.p99_s: {max: 0.4}
  traffic.audio.underruns: {max: 0}
  slots.per_session: {max: 2.2}
  paths.healthy_closed_per_session_hour: {max: 1}
