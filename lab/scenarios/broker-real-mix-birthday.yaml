# broker-real-mix, with birthday punching for the symmetric clients whose ports cannot be predicted.
name: broker-real-mix-birthday
kind: broker
seed: 1
duration: 100s
relays: {count: 60000, open_share: 0.0175}
clients: {sessions: 80000, spare_share: 1, symmetric_share: 0.3, predictable_share: 0.667, birthday_punching: true}
windows:
  - {name: steady, from: 70s, to: 100s}
expect:
  steady.connected_share.symmetric: {min: 0.97}
