# Users grow tenfold in 60 s while relays keep vanishing, for `pathfrost-lab scale`.
# Every newcomer is a real client, so this is a tenth of the operator's size.
seed: 1
duration: 140s
relays:
  - name: volunteers
    count: 6000
    nat: {open: 10%, port-restricted: 90%}
    start: 0s..8s
    site_count: 50
    lifetime: half-life(5m)
    silent_share: 0.45
clients:
  - name: established
    count: 8000
    nat: &client_nat {open: 10%, port-restricted: 72%, symmetric: 18%}
    start: 8s..25s
    traffic: &traffic
      - {weight: 60, chunk_size: 100, interval: 5s, chat: true}
      - {weight: 25, chunk_size: 1600, interval: 200ms}
      - {weight: 14, chunk_size: 6000, interval: 200ms}
      - {weight: 1, chunk_size: 16000, interval: 50ms}
  - {name: newcomers, count: 72000, nat: *client_nat, start: 40s..100s, traffic: *traffic}
phases:
  - {name: before, start: 0s}
  - {name: surge, start: 40s}
  - {name: after, start: 100s}
expect:
  streams.broken.other_owner: {max: 0}
