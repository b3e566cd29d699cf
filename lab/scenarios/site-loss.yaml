# The 8,000 most loaded relays vanish in 3 s, and 30,000 clients return. Open
# relays carry twice the load of others, so 30% of them or more are lost. If that
# leaves fewer open slots than symmetric clients, loss.open_slot_deficit counts them.
name: site-loss
kind: broker
seed: 1
duration: 80s
brokers: {count: 3, cores: 4}
relays: {count: 60000}
clients: {sessions: 80000}
events:
  - {at: 55s, action: site_loss, relays: 8000, clients: 30000, duration: 3s}
windows:
  - {name: loss, from: 55s, to: 60s}
expect:
  loss.resume_time.count: {min: 29000}
  loss.resume_time.p99_ms: {max: 2500}
