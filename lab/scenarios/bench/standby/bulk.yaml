# Downloads and uploads that fill mobile links, each on one relay, with a standby carrier.
seed: 1
duration: 110s
servers: {brokers: 3, bridges: 2, link: {delay: 8ms}}
relays:
  - {count: 50, nat: port, link: {delay: 4ms..25ms, up: log(2Mbit..20Mbit), loss: 0.1%, queue: 200ms}, lifetime: half-life(25s), loss: blackhole, replace_after: 0s..3s}
clients:
  - name: downloader
    count: 18
    start: 0s..5s
    config: {max_matches: 1}
    link: &link {delay: 60ms..160ms, jitter: 10ms..50ms, down: log(1Mbit..10Mbit), up: log(300kbit..2Mbit), loss: 0.5%..3%, burst: 20ms..50ms, queue: 200ms..1200ms}
    traffic: [{kind: download, size: 1GB}]
  - {name: uploader, count: 10, start: 0s..5s, config: {max_matches: 1}, link: *link, traffic: [{kind: upload, size: 1GB}]}
show: [stall.gap.p50_s, stall.gap.p99_s, stall.by_cohort.downloader.p50_s, stall.by_cohort.uploader.p50_s, traffic.download.rate.p50_mbit, traffic.upload.rate.p50_mbit]
expect:
  streams.broken: {max: 0}
  stall.p50_s: {max: 1.2}
  stall.gap.p99_s: {max: 2}
  stall.p99_s: {max: 4}
