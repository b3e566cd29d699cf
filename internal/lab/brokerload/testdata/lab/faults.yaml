# broker-faults at a hundredth of its size, with faster churn.
name: small-faults
kind: broker
duration: 100s
ramp: 2s
relays: {count: 600, open_share: 0.3, half_life: 1m, unmonitored_share: 0.2, delayed_poll_share: 0.02}
clients: {sessions: 800, lost_reply_share: 0.05}
events:
  - {at: 6s, action: kill, node: 1, duration: 3s}
  - {at: 15s, action: pause, node: 2, duration: 45s}
  - {at: 66s, action: partition, node: 3, duration: 8s}
  - {at: 80s, action: partition, node: 1, duration: 8s, one_way: true}
windows:
  - {name: all, from: 5s, to: 90s}
expect:
  faults_injected: {min: 4}
  polls_delayed: {min: 1}
  all.resume_time.count: {min: 300}
  all.missed_windows: {max: 0}
  all.open_resumes: {max: 0}
