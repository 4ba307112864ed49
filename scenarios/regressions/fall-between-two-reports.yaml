# A report ends just after the first packet that crossed the fallen link. What is sent until the next would take half a second more to drain.
seed: 12
duration: 25s
links:
  up: {capacity: 20Mbps, delay: 15ms}
  to-base: {capacity: 6Mbps, delay: [10ms, 40ms], steps: [{at: 15s, capacity: 380kbps}]}
  to-middle: {capacity: 6Mbps, delay: [10ms, 40ms], steps: [{at: 15s, capacity: 1.55Mbps}]}
cameras:
  - {name: cam, path: [up], keyframe_every: 1s}
viewers:
  - {name: base, count: 3, path: [to-base], watch: {cameras: cam}}
  - {name: middle, count: 3, path: [to-middle], watch: {cameras: cam}}
