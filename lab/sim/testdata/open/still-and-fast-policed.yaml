# A still camera earns no burst of padding that would empty this policer's bucket. So its viewer takes a forbidden layer, and keeps it until the scene moves.
seed: 1
duration: 45s
relays: 1
links:
  up: {capacity: 200Mbps, delay: 10ms}
  home: {capacity: 64Mbps, delay: 20ms, queue: {kind: policer, size: 550ms}}
cameras:
  - {name: cam, path: [up], layers: [500kbps, 2Mbps, 60Mbps], declares_layers: true, still: [{at: 0s, for: 1h}]}
viewers:
  - {name: home, path: [home], watch: {cameras: cam}}
