# site-loss-same-mix, with one broker node killed at the peak.
name: site-loss-same-mix-node-kill
kind: broker
seed: 1
duration: 80s
brokers: {count: 3, cores: 4}
relays: {count: 60000}
clients: {sessions: 80000}
events:
  - {at: 55s, action: site_loss, relays: 8000, clients: 30000, same_class_mix: true, duration: 3s}
  - {at: 57s, action: kill, node: 1}
windows:
  - {name: loss, from: 55s, to: 60s}
expect:
  loss.resume_time.count: {min: 29000}
  loss.resume_time.p99_ms: {max: 4000}
