# Batching hid the rise that a scout made, so the same scout was sent for ever, and the viewer never climbed.
seed: 12
duration: 200s
relays: 1
links:
  cam1: {}
  view1a: {capacity: 1056kbps, delay: 65ms, batch: 12ms, steps: [{at: 75.8s, capacity: 7829kbps}]}
cameras:
  - {name: cam1, path: [cam1], layers: [552kbps, 1179kbps, 4405kbps]}
viewers:
  - {name: view1a, path: [view1a], watch: {cameras: cam1}}
