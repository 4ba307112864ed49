# The camera makes a keyframe every second, as docs/guides/cameras.md advises for some encoders. Links of 6 Mbps dip for 15 s, to where a
# layer only just fits. No probe was sent again, and the viewers kept the lower layer for good.
seed: 1
duration: 300s
links:
  up: {capacity: 20Mbps, delay: 15ms}
  to-base: {capacity: 6Mbps, delay: [10ms, 40ms], steps: [{at: 15s, capacity: 380kbps}, {at: 30s, capacity: 6Mbps}]}
  to-middle: {capacity: 6Mbps, delay: [10ms, 40ms], steps: [{at: 15s, capacity: 1.55Mbps}, {at: 30s, capacity: 6Mbps}]}
cameras:
  - {name: cam, path: [up], keyframe_every: 1s}
viewers:
  - {name: base, count: 3, path: [to-base], watch: {cameras: cam}}
  - {name: middle, count: 3, path: [to-middle], watch: {cameras: cam}}
