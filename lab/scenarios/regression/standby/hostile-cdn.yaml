# Users without UDP transfer files through a CDN that buffers all standby requests, and cuts or repeats a fifth.
seed: 3902
# The run ends with the last transfer, after about 12 s. This only bounds one that hangs.
duration: 5m
servers: {cdn: {cut: 10%, repeat: 10%}, link: {delay: 8ms}}
relays:
  - {count: 2, config: {disable_tcp: true}, link: {delay: 20ms}}
clients:
  - {count: 3, nat: blocked, link: {delay: 60ms, loss: 1%}, traffic: [{kind: download, size: 1MB}, {kind: upload, size: 500kB}]}
expect:
  traffic.download.completed: {min: 3}
  traffic.upload.completed: {min: 3}
  standby.byte_share: {min: 1}
  traffic.download.longest_wait.max_s: {max: 45}
  traffic.upload.longest_wait.max_s: {max: 45}
