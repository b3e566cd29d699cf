# The ordinary load with a slower start, for "broker-load generate --front URL".
name: broker-through-front
kind: broker
seed: 1
duration: 120s
ramp: 45s
brokers: {count: 3, cores: 4}
relays: {count: 60000}
clients: {sessions: 80000}
windows:
  - {name: ramp, from: 45s, to: 90s}
  - {name: steady, from: 95s, to: 120s}
expect:
  steady.sessions: {min: 79000}
  steady.unanswered_offers: {max: 0}
