# Batches of 33 ms left every scout too noisy to believe, so the climb never ended.
name: long-batches
seed: 1
duration: 60s
relays: 1
links:
  up: {capacity: 10Mbps, delay: 20ms}
  link: {capacity: [4.7Mbps, 5Mbps], delay: 40ms, batch: 33ms}
cameras:
  - {name: cam, count: 2, path: [up]}
viewers:
  - {name: viewer, count: 6, path: [link], watch: {cameras: cam}}
