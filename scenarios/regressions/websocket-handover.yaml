# A viewer on a WebSocket loses packets during a drain's handover. The old relay's kernel must not send them again after the next has begun.
name: websocket-handover
seed: 7169
duration: 10s
relays: 2
links:
  up: {capacity: 1499kbps, delay: 43ms}
  v2: {capacity: [250kbps, 2Mbps], delay: 4ms, outages: [{at: 4.592s, for: 0.197s}], reverse: {delay: 96ms}}
cameras:
  - {name: cam, path: [up], layers: [130kbps, 300kbps, 600kbps], fps: 60, keyframe_ratio: 1.2}
viewers:
  - {name: v2, count: 3, path: [v2], watch: {cameras: cam}, carrier: websocket}
faults:
  - {at: 3.236s, for: 0.208s, do: drain, relay: busiest}
