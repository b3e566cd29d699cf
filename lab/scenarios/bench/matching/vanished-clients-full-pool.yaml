# Eight users hold all eight slots and vanish without a close. Eight others wait from then on: how soon do they get the slots?
seed: 1
duration: 100s
servers: {link: {delay: 5ms}}
deployment: {standby: false}
config:
  client: {max_matches: 1}
relays: [{count: 4, capacity: 2, nat: port, link: {delay: 20ms}}]
clients:
  - {name: vanishing, count: 8, nat: port, link: &link {delay: 40ms}, traffic: [{kind: chat, interval: 500ms}]}
  - {name: waiting, count: 8, nat: port, start: 10s, link: *link, traffic: [{name: waiting, kind: chat, interval: 500ms}]}
timeline:
  - {at: 10s, action: kill, target: vanishing}
expect:
  served.by_cohort.waiting.launch_to_first_byte.max_s: {max: 45}
show: [served.by_cohort.waiting.launch_to_first_byte.p50_s]
