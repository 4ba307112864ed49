# A bucket outlasts one layer's trial and runs out in the next one's. The first was taken all the same.
seed: 23
duration: 176s
relays: 1
links:
  cam1: {}
  view1b: {capacity: 2887kbps, delay: 19ms, queue: {kind: policer, size: 948ms}, steps: [{at: 53.1s, capacity: 472kbps}, {at: 93.0s, capacity: 805kbps}]}
cameras:
  - {name: cam1, path: [cam1]}
viewers:
  - {name: view1b, path: [view1b], watch: {cameras: cam1}, clock: {offset: -1098.8s, drift_ppm: -153}}
