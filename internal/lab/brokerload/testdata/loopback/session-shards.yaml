# Two thirds of the matches join a session of one generator with a relay of another.
name: session-shards
kind: broker
duration: 14s
ramp: 2s
generators: 3
session_generators: 3
servers: {brokers: 1, bridges: 3}
relays:
  - count: 150
    nat: {addr: 10%, port: 90%}
    slow_share: 0
clients:
  - count: 150
    nat: {addr: 10%, port: 90%}
    spare_share: 0
    lifetime: 1h
timeline:
  - {at: 7s, action: {close: 1, blackhole: 1}, target: relay, count: 120, spread: 1s, busiest: true}
phases:
  - {name: loss, start: 7s, end: 14s}
expect:
  wrong_answers: {max: 0}
  broken_sessions: {max: 0}
  # Without the updates between generators, only a third of the sessions would notice their loss.
  loss.resume_time.count: {min: 90}
