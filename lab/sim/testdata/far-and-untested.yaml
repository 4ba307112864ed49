# Far viewers who may take the middle layer before their way back has been tested. It has no time for the test.
duration: 60s
links:
  up: {capacity: 20Mbps, delay: 11ms}
  far: {capacity: [5Mbps, 8Mbps], delay: [158ms, 165ms], jitter: 3ms}
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: far, count: 40, path: [far], watch: {cameras: cam}}
