# Bursts of loss on a long uplink looked like an overflow, so layers were shed and restored again and again.
# And a repair comes too late from so far: it takes parity.
seed: 1
duration: 120s
relays: 1
links:
  up: {capacity: 10Mbps, delay: [60ms, 80ms], loss: {rate: 2%, burst: 2}}
  home: {capacity: 20Mbps, delay: 20ms}
cameras:
  - {name: cam, count: 3, path: [up]}
viewers:
  - {name: home, count: 3, path: [home], watch: {cameras: cam}}
