# Links within 1.5% of the top layer's edge, with 4.5 ms of jitter. One viewer needed 85 s to climb.
seed: 1
duration: 90s
links:
  up: {capacity: 20Mbps, delay: 15ms}
  v: {capacity: [4.336Mbps, 4.4Mbps], delay: [25ms, 55ms], jitter: 4.5ms}
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: v, count: 12, path: [v], watch: {cameras: cam}}
