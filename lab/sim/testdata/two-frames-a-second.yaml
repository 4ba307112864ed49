# A camera of two frames a second, each a keyframe, on a clean and wide link.
seed: 1
duration: 60s
links:
  up: {capacity: 20Mbps, delay: 15ms}
  v: {capacity: 50Mbps, delay: 15ms}
cameras:
  - {name: cam, path: [up], fps: 2, keyframe_every: 500ms}
viewers:
  - {name: v, path: [v], watch: {cameras: cam}}
