# Four viewers of a fast camera share a policer. A ramp that ends before its bucket is empty shows room for all on the top layer.
seed: 3
duration: 75s
relays: 2
links:
  up: {capacity: 200Mbps, delay: 10ms}
  v: {shared: true, capacity: 25Mbps, delay: 15ms, queue: {kind: policer, size: 500ms}}
cameras:
  - {name: cam, path: [up], layers: [300kbps, 1500kbps, 7Mbps]}
viewers:
  - {name: v, count: 4, path: [v], watch: {cameras: cam}}
