# Steady traffic leaves less than the base layer needs. A probe pushes it aside in the full queue, so a viewer climbs, and falls again.
seed: 1
duration: 120s
relays: 1
links:
  up: {capacity: 200Mbps, delay: 10ms}
  v: {capacity: 2Mbps, delay: 20ms, queue: {size: 100ms}, cross: [{kind: cbr, rate: [1.725Mbps, 1.745Mbps], from: 10s}]}
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: v, count: 24, path: [v], watch: {cameras: cam}}
