# Nodes die while every node sheds offers, so the repeat of an answered offer meets
# a full queue. One core a node makes that possible with a small generator.
name: broker-faults-overload
kind: broker
seed: 1
duration: 40s
ramp: 5s
brokers: {count: 3, cores: 1}
relays: {count: 15000}
clients: {sessions: 10000, spare_share: 0.5, symmetric_share: 0, lost_reply_share: 0.01}
events:
  - {at: 12s, action: offers, rate: 20000, duration: 24s, max_in_flight: 8000}
  - {at: 18s, action: kill, node: 1, duration: 3s}
  - {at: 28s, action: kill, node: 2, duration: 3s}
windows:
  - {name: overload, from: 14s, to: 36s}
expect:
  faults_injected: {min: 2}
  overload.refusals.new.overloaded: {min: 10000}
  overload.matches_per_s: {min: 500}
