# The middle layer takes over 90% of these policers. A sounding now and then misses one, or finds it late.
seed: 129
duration: 100s
links:
  up: {capacity: 20Mbps, delay: 15ms}
  v: {capacity: [1.33Mbps, 1.41Mbps], delay: [5ms, 40ms], queue: {kind: policer, size: [50ms, 500ms]}}
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: v, count: 5, path: [v], watch: {cameras: cam}, carrier: websocket}
