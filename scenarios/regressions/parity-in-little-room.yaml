# Too far for a repair, with room for a little parity. Most of that room was kept back
# for a capacity read high, and when it was not, parity kept the video waiting.
seed: 1
duration: 200s
relays: 1
links:
  up: {capacity: 10Mbps, delay: 15ms}
  thin: {capacity: [470kbps, 490kbps], delay: 85ms, loss: {rate: 1%}}
cameras:
  - {name: cam, count: 3, path: [up], layers: [300kbps, 1.2Mbps]}
viewers:
  - {name: thin, count: 3, path: [thin], watch: {cameras: cam}}
