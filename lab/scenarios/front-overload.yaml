# A surge that overloads a front on one core, for "broker-load generate --front URL".
name: front-overload
kind: broker
seed: 1
duration: 30s
ramp: 4s
brokers: {count: 3}
relays: {count: 5000, open_share: 0.3}
clients: {sessions: 3000}
events:
  - {at: 10s, action: surge, clients: 30000, duration: 8s}
windows:
  - {name: surge, from: 10s, to: 18s}
  - {name: after, from: 20s, to: 30s}
expect:
  surge.unanswered_offers: {max: 0}
  after.unanswered_offers: {max: 0}
