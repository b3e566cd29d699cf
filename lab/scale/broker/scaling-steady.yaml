# The ordinary load of 80,000 users, for comparing numbers of brokers:
# --set servers.brokers=12 --set servers.cell_size=3.
name: scaling-steady
kind: broker
seed: 1
duration: 88s
ramp: 28s
servers: {brokers: 3}
relays:
  - count: 60000
    nat: {addr: 1.75%, port: 88.25%, sym-random: 10%}
    lifetime: half-life(5m)
    loss: {close: 55%, blackhole: 45%}
clients:
  - count: 80000
    nat: {addr: 10%, port: 60%, sym-sequential: 20.01%, sym-random: 9.99%}
    spare_share: 1
phases:
  - {name: steady, start: 66s, end: 88s}
expect:
  steady.connected_share.symmetric: {min: 0.8}
  steady.connected_share.port-restricted: {min: 0.99}
  steady.spare_held_share: {min: 0.98}
