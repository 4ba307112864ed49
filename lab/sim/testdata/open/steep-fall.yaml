# Links of 6 Mbps fall to where the base layer only just fits. What they had queued by then takes seconds to drain, and the picture stops for over 2 s.
seed: 2
duration: 25s
links:
  up: {capacity: 20Mbps, delay: 15ms}
  v: {capacity: 6Mbps, delay: [30ms, 40ms], steps: [{at: 15s, capacity: 380kbps}]}
cameras:
  - {name: cam, path: [up], keyframe_every: 1s}
viewers:
  - {name: v, count: 8, path: [v], watch: {cameras: cam}}
