# broker-real-mix, where a tenth of the clients and relays state another class or none at first.
name: broker-wrong-classes
kind: broker
seed: 1
duration: 85s
relays: {count: 60000, open_share: 0.0175, wrong_class_share: 0.1}
clients: {sessions: 80000, spare_share: 1, symmetric_share: 0.3, predictable_share: 0.667, wrong_class_share: 0.1}
windows:
  - {name: arrival, from: 20s, to: 45s}
  - {name: steady, from: 55s, to: 85s}
expect:
  carried_data_share: {min: 0.97}
