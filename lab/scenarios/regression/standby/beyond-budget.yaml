# Every relay vanishes for longer than the 60 s, and the downloads ask for ten times the standby's rate.
# No stream of the existing sessions breaks, while newcomers arrive.
seed: 3903
duration: 85s
servers: {bridges: 2, link: {delay: 8ms}}
config: {front: {standby: {max_mbit: 1.5}}}
relays:
  - {count: 8, link: {delay: 20ms, up: 5Mbit}}
clients:
  - {name: chatter, count: 6, link: &link {delay: 60ms, loss: 1%}, traffic: [{kind: chat, interval: 1s}]}
  - {name: downloader, count: 8, link: *link, traffic: [{kind: download, size: 1GB}]}
  - {name: newcomer, count: 6, start: 20s..30s, link: *link, traffic: [{kind: download, name: late, size: 100kB}]}
timeline:
  - {at: 12s, action: blackhole, target: relay, no_replacement: true}
expect:
  streams.broken: {max: 0}
  served.by_cohort.chatter.share: {min: 1}
  served.by_cohort.downloader.share: {min: 1}
