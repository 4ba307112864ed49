# WebSockets of 2 Mbps fall to 450 kbps. What TCP holds back behind a drop comes all at once, and must not pass for a fast link.
seed: 2
duration: 25s
links:
  up: {capacity: 20Mbps, delay: 15ms}
  v: {capacity: 2Mbps, delay: [10ms, 40ms], queue: {kind: fq_codel, size: [100ms, 300ms]}, steps: [{at: 15s, capacity: 450kbps}]}
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: v, count: 8, path: [v], watch: {cameras: cam}, carrier: websocket}
