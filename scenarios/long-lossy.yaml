# Random loss on paths so long that a retransmission comes late, or too late.
name: long-lossy
seed: 12
duration: 150s
relays: 1
links:
  up: {capacity: 10Mbps, delay: 15ms}
  near: {capacity: [600kbps, 8Mbps], delay: [20ms, 40ms], loss: {rate: 2%}}
  far: {capacity: [600kbps, 8Mbps], delay: [50ms, 70ms], loss: {rate: 2%}}
  farther: {capacity: [600kbps, 8Mbps], delay: [80ms, 120ms], loss: {rate: 2%}}
  slight: {capacity: [600kbps, 8Mbps], delay: [80ms, 120ms], loss: {rate: 0.3%}}
  bursty: {capacity: [600kbps, 8Mbps], delay: [60ms, 120ms], jitter: 3ms, loss: {rate: 1%, burst: 3}}
  clean: {capacity: [600kbps, 8Mbps], delay: [80ms, 120ms]}
cameras:
  - {name: cam, count: 6, path: [up]}
viewers:
  - {name: near, count: 10, path: [near], watch: {cameras: cam}}
  - {name: far, count: 10, path: [far], watch: {cameras: cam}}
  - {name: farther, count: 10, path: [farther], watch: {cameras: cam}}
  - {name: slight, count: 10, path: [slight], watch: {cameras: cam}}
  - {name: bursty, count: 10, path: [bursty], watch: {cameras: cam}}
  - {name: clean, count: 10, path: [clean], watch: {cameras: cam}}
