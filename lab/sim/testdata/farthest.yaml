# No fault, and so far away that the next layer's keyframe is only just in time, or only just not.
duration: 120s
links:
  up: {capacity: 20Mbps, delay: 10ms}
  far: {capacity: 2Mbps, delay: [210ms, 245ms], jitter: 3ms}
cameras:
  - {name: cam, path: [up], layers: [300kbps, 1200kbps, 3500kbps], keyframe_ratio: 3}
viewers:
  - {name: far, path: [far], watch: {cameras: cam}, count: 3}
