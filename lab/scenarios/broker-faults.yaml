# Every kind of node fault in turn. Partitions need root on one machine, and the
# clock jumps need several: see "pathfrost-lab broker-load --help".
name: broker-faults
kind: broker
seed: 1
duration: 200s
brokers: {count: 3, cores: 4}
relays: {count: 60000, unmonitored_share: 0.1, delayed_poll_share: 0.01}
clients: {sessions: 80000, lost_reply_share: 0.01}
events:
  - {at: 20s, action: relay_flood, relays: 5000, duration: 10s}
  - {at: 45s, action: kill, node: 1, duration: 5s}
  - {at: 60s, action: pause, node: 2, duration: 45s}
  - {at: 115s, action: partition, node: 3, duration: 15s}
  - {at: 140s, action: partition, node: 1, duration: 15s, one_way: true}
  - {at: 165s, action: clock_jump, node: 2, offset: 1h, duration: 10s}
  - {at: 180s, action: clock_jump, node: 3, offset: -1h, duration: 10s}
windows:
  - {name: all, from: 40s, to: 200s}
  - {name: kill, from: 45s, to: 60s}
  - {name: pause, from: 60s, to: 115s}
  - {name: partition, from: 115s, to: 165s}
  - {name: clock, from: 165s, to: 200s}
expect:
  faults_injected: {min: 4}
  polls_delayed: {min: 1}
  all.missed_windows: {max: 0}
  all.resume_time.p99_ms: {max: 4000}
  # The flood is 8% of the relays and one prefix in 60,000.
  all.flood_match_share: {max: 0.002}
