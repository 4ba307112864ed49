# A policed link of 10 Mbps dips to 600 kbps for 15 s. Its viewers stayed on the base layer for good.
seed: 1
duration: 300s
links:
  up: {capacity: 20Mbps, delay: 15ms}
  hotel:
    capacity: 10Mbps
    delay: [10ms, 40ms]
    queue: {kind: policer, size: [100ms, 300ms]}
    steps: [{at: 15s, capacity: 600kbps}, {at: 30s, capacity: 10Mbps}]
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: v, count: 5, path: [hotel], watch: {cameras: cam}}
