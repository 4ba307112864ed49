# From about 50 ms one way a new address is proved too late for the frames that it missed, and its keyframe ends a freeze.
seed: 1
duration: 70s
relays: 1
links:
  up: {capacity: [4Mbps, 10Mbps], delay: [5ms, 30ms]}
  b: {capacity: [1.5Mbps, 4Mbps], delay: [42ms, 60ms]}
cameras:
  - {name: cam, count: 12, path: [up], layers: [300kbps, 1200kbps]}
viewers:
  - {name: b, count: 12, path: [b], watch: {cameras: cam}, rebind_every: 8s}
