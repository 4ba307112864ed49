# A WebSocket that loses packets by chance is not sounded, so it keeps a layer that takes over 90% of its policer.
seed: 1
duration: 60s
links:
  up: {capacity: 20Mbps, delay: 15ms}
  v: {capacity: [3.8Mbps, 4.05Mbps], delay: [3ms, 8ms], loss: {rate: 0.5%}, queue: {kind: policer, size: [100ms, 300ms]}}
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: v, count: 5, path: [v], watch: {cameras: cam}, carrier: websocket}
