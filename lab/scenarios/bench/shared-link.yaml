# Each user's link carries a download through Pathfrost and a direct one by BBR, which start 2 s apart in either order.
# `--set origin.congestion_control=cubic` changes the direct one. Each ratio is Pathfrost's rate over the direct rate.
seed: 171
duration: 70s
servers: {link: {delay: 5ms}}
origin: {link: {delay: 5ms}}
relays:
  - {count: 24, nat: port, link: {delay: 15ms, up: 20Mbit, down: 50Mbit}}
clients:
  - name: queue50
    count: 2
    link: &link {delay: 50ms, up: 2Mbit, down: 8Mbit, queue: 50ms}
    traffic: [&own {kind: download, name: own50, size: 1GB, start: [8s, 12s]}, &other {kind: download, name: other50, direct: true, size: 1GB, start: 10s}]
  - {name: queue150, count: 2, link: {<<: *link, queue: 150ms}, traffic: [{<<: *own, name: own150}, {<<: *other, name: other150}]}
  - {name: queue500, count: 2, link: {<<: *link, queue: 500ms}, traffic: [{<<: *own, name: own500}, {<<: *other, name: other500}]}
show: [traffic.own50.rate.min_mbit, traffic.own150.rate.min_mbit, traffic.own500.rate.min_mbit]
ratios:
  queue50: [traffic.own50.rate.min_mbit, traffic.other50.rate.max_mbit]
  queue150: [traffic.own150.rate.min_mbit, traffic.other150.rate.max_mbit]
  queue500: [traffic.own500.rate.min_mbit, traffic.other500.rate.max_mbit]
# A share of 40%.
expect:
  ratio.queue50: {min: 0.667}
  ratio.queue150: {min: 0.667}
  ratio.queue500: {min: 0.667}
