# site-loss, for a site with the same NAT mix as the whole pool.
name: site-loss-same-mix
kind: broker
seed: 1
duration: 80s
brokers: {count: 3, cores: 4}
relays: {count: 60000}
clients: {sessions: 80000}
events:
  - {at: 55s, action: site_loss, relays: 8000, clients: 30000, same_class_mix: true, duration: 3s}
windows:
  - {name: loss, from: 55s, to: 60s}
expect:
  loss.resume_time.count: {min: 29000}
  loss.resume_time.p99_ms: {max: 2500}
