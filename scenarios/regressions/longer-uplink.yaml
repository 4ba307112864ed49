# A camera's route grows by 70 ms. It took the step for a queue, and held layers back.
seed: 1
duration: 60s
relays: 1
links:
  up: {capacity: 8Mbps, delay: 10ms, routes: [{at: 15s, delay: 80ms}]}
  v: {capacity: 10Mbps, delay: 10ms}
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: v, path: [v], watch: {cameras: cam}}
