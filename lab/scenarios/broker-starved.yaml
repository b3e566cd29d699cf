# A surge for brokers that are short of CPU. Run it with GOMAXPROCS=4, and give each broker process a CPU
# quota before the surge starts (docs/performance/broker.md).
name: broker-starved
kind: broker
seed: 1
duration: 32s
brokers: {count: 3, cores: 0}
relays: {count: 1500, open_share: 0.0175}
clients: {sessions: 2000, spare_share: 1, symmetric_share: 0.3, predictable_share: 0.667}
events:
  - {at: 14s, action: surge, clients: 36000, duration: 12s}
windows:
  - {name: surge, from: 14s, to: 32s}
