# Live viewers of cameras that others watch delayed. The test compares them with a run in which those others are live too.
name: delayed-beside-live
duration: 90s
relays: 2
links:
  near: {capacity: [2Mbps, 12Mbps], delay: [10ms, 40ms], jitter: 3ms}
  rough: {capacity: 8Mbps, delay: 30ms, jitter: 5ms, loss: {rate: 1%}, outages: [{at: 30s, for: 800ms}, {at: 60s, for: 2s}]}
  satellite: {capacity: 8Mbps, delay: 300ms, jitter: 10ms, loss: {rate: 0.5%}}
cameras:
  - {name: van, path: [rough]}
  - {name: pilot, encode_delay: 140ms}
viewers:
  - {name: live-of-van, count: 3, path: [near], watch: {cameras: van}}
  - {name: live-of-pilot, count: 3, path: [near], watch: {cameras: pilot}}
  - {name: of-van, path: [satellite], watch: {cameras: van}, deadline: 3s}
  - {name: of-pilot, path: [near], watch: {cameras: pilot}, deadline: 3s}
