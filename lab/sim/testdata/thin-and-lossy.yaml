# Links with little room beside the base layer lose packets by chance, whose repairs need all of it.
duration: 60s
links:
  up: {capacity: 20Mbps, delay: 10ms}
  v: {capacity: [360kbps, 480kbps], delay: [5ms, 50ms], jitter: [0ms, 10ms], loss: {rate: [1%, 4%]}}
cameras: [{name: cam, path: [up]}]
viewers:
  - {name: v, count: 12, path: [v], watch: {cameras: cam}}
