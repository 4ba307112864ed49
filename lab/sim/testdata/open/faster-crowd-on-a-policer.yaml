# Four viewers share a policer that is too slow for all to have 12 Mbps. Their ramps empty its bucket too late for the group to read, and they take the top layer.
seed: 4
duration: 75s
relays: 2
links:
  up: {capacity: 200Mbps, delay: 10ms}
  v: {shared: true, capacity: 43Mbps, delay: 15ms, queue: {kind: policer, size: 580ms}}
cameras:
  - {name: cam, path: [up], layers: [300kbps, 3Mbps, 12Mbps]}
viewers:
  - {name: v, count: 4, path: [v], watch: {cameras: cam}}
