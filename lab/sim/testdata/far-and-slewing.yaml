# NTP slews the clocks of far viewers and their relay apart, for minutes on end. Nothing else happens.
duration: 300s
links:
  up: {capacity: 20Mbps, delay: 11ms}
  far: {capacity: [2Mbps, 6Mbps], delay: [170ms, 190ms], jitter: 1ms}
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: far, count: 2, path: [far], watch: {cameras: cam}, clock: {drift_ppm: 1000}}
