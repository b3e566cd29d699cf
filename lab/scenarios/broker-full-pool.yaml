# Sessions and their spares fill every slot, and then 1,000 new clients a second arrive.
name: broker-full-pool
kind: broker
seed: 1
duration: 110s
ramp: 30s
relays: {count: 60000, open_share: 0.0175}
clients: {sessions: 150000, spare_share: 1, symmetric_share: 0.3, predictable_share: 0.667}
events:
  - {at: 80s, action: surge, clients: 20000, duration: 20s}
windows:
  - {name: newcomers, from: 80s, to: 100s}
expect:
  spares_released: {min: 15000}
  newcomers.newcomer_wait.p99_ms: {max: 3000}
