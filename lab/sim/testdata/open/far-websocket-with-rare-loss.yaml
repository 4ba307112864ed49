# A WebSocket at a round trip of 116 ms loses a packet in 800. Its large keyframes are then late, and the middle layer is withheld for minutes.
seed: 1
duration: 200s
links:
  up: {capacity: 18Mbps, delay: 29ms}
  v: {capacity: 7Mbps, delay: 58ms, queue: {kind: fq_codel, size: 800ms}, loss: {rate: 0.12%, burst: 2}}
cameras:
  - {name: cam, path: [up], fps: 25, keyframe_ratio: 6.7, keyframe_every: 1.4s}
viewers:
  - {name: v, path: [v], watch: {cameras: cam}, carrier: websocket}
