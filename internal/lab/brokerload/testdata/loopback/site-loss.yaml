# broker-steady and site-loss at a hundredth of their size.
name: small-site-loss
kind: broker
duration: 20s
ramp: 2s
relays: {count: 600, open_share: 0.3}
clients: {sessions: 800}
events:
  - {at: 8s, action: site_loss, relays: 80, clients: 300, duration: 1s}
windows:
  - {name: arrival, from: 0s, to: 8s}
  - {name: loss, from: 8s, to: 13s}
expect:
  arrival.served_share.port-restricted: {min: 1}
  arrival.served_share.symmetric: {min: 1}
  loss.resume_time.count: {min: 150}
  loss.open_resumes: {max: 0}
