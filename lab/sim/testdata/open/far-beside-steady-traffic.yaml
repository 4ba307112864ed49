# The route grows by 100 ms beside steady traffic. Viewers that probe again misjudge what it leaves, and freeze.
seed: 1
duration: 80s
relays: 1
links:
  up: {capacity: 200Mbps, delay: 10ms}
  v: {capacity: 3Mbps, delay: 10ms, routes: [{at: 15s, delay: 110ms}], cross: [{kind: cbr, rate: [1.4Mbps, 2.5Mbps]}]}
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: v, count: 16, path: [v], watch: {cameras: cam}}
