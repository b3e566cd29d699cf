# surge, broker-scarce-open and a relay flood at a small size, over HTTP/1.1.
name: small-surge
kind: broker
duration: 20s
ramp: 2s
transport: http1
relays: {count: 300, open_share: 0.02}
clients: {sessions: 400, spare_share: 0.5}
events:
  - {at: 0s, action: relay_flood, relays: 100, duration: 2s}
  - {at: 8s, action: surge, clients: 2400, duration: 6s}
windows:
  - {name: arrival, from: 0s, to: 8s}
  - {name: surge, from: 8s, to: 20s}
expect:
  arrival.served_share.port-restricted: {min: 1}
  arrival.served_share.symmetric: {min: 0.01, max: 0.9}
  # The flood is a quarter of the relays.
  arrival.flood_match_share: {max: 0.1}
  surge.matches_per_s: {min: 1}
  surge.refusals_per_s: {min: 1}
  surge.unanswered_offers: {max: 0}
