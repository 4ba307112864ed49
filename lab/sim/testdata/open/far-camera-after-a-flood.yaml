# A flood on their uplinks makes far cameras late. Some stay dark for many seconds after it has ended.
seed: 2
duration: 60s
relays: 1
links:
  up:
    capacity: 8Mbps
    delay: 170ms
    reverse: {delay: 95ms}
    queue: {size: 65ms}
    cross: [{kind: cbr, rate: 90Mbps, from: 15s, until: 15.05s}, {kind: cbr, rate: 8.2Mbps, from: 15s, until: 35s}]
  v: {delay: 30ms}
cameras:
  - {name: cam, count: 6, path: [up]}
viewers:
  - {name: v, count: 6, path: [v], watch: {cameras: cam}}
