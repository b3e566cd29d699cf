# 720,000 new clients in 60 s on top of 80,000 sessions. The run goes on for a
# further 65 s, so that every resume in the surge has its whole 60 s window.
name: surge
kind: broker
seed: 1
duration: 175s
generators: 4
brokers: {count: 3, cores: 4}
relays: {count: 60000, open_share: 0.0175}
clients: {sessions: 80000, spare_share: 1, symmetric_share: 0.3, predictable_share: 0.667}
events:
  - {at: 50s, action: surge, clients: 720000, duration: 60s}
windows:
  - {name: surge, from: 50s, to: 110s}
  - {name: after, from: 110s, to: 175s}
expect:
  surge.unanswered_offers: {max: 0}
  surge.refusal_latency.p99_ms: {max: 50}
  # An upper bound: it adds the generator's queueing and two network crossings.
  surge.observed_refusal_latency.p99_ms: {max: 50}
  broken_sessions: {max: 0}
  surge.missed_windows: {max: 0}
  after.unanswered_offers: {max: 0}
  after.matches_per_s: {min: 400}
  after.broker_peak_rss_mib: {max: 2048}
