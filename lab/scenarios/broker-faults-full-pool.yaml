# Nodes die while demand far exceeds supply and relays churn fast, so many
# matches are in progress and a retrying client finds no other free relay.
name: broker-faults-full-pool
kind: broker
seed: 1
duration: 55s
ramp: 3s
brokers: {count: 3}
relays: {count: 500, half_life: 10s, answer_delay: 500ms}
clients: {sessions: 3000, lost_reply_share: 0.2, ignore_hint_share: 0.2}
events:
  - {at: 10s, action: kill, node: 1, duration: 2s}
  - {at: 17s, action: kill, node: 2, duration: 2s}
  - {at: 24s, action: kill, node: 3, duration: 2s}
  - {at: 31s, action: pause, node: 1, duration: 5s}
  - {at: 41s, action: pause, node: 2, duration: 1s}
  - {at: 47s, action: pause, node: 3, duration: 2s}
windows:
  - {name: all, from: 8s, to: 55s}
expect:
  faults_injected: {min: 6}
  all.matches_per_s: {min: 30}
  all.refusals_per_s: {min: 30}
