# WebSockets of 2 Mbps that lose 1% by chance fall to 450 kbps.
seed: 2
duration: 25s
links:
  up: {capacity: 20Mbps, delay: 15ms}
  v: {capacity: 2Mbps, delay: [10ms, 40ms], loss: {rate: 1%}, queue: {kind: fq_codel, size: [100ms, 300ms]}, steps: [{at: 15s, capacity: 450kbps}]}
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: v, count: 8, path: [v], watch: {cameras: cam}, carrier: websocket}
