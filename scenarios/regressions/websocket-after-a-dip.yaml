# Viewers on a WebSocket, whose 2 Mbps dip to 600 kbps for 15 s. Some then asked only about the top layer, and kept the base layer for good.
seed: 1
duration: 300s
links:
  up: {capacity: 20Mbps, delay: 15ms}
  v:
    capacity: 2Mbps
    delay: [10ms, 40ms]
    queue: {kind: codel, size: [100ms, 300ms]}
    steps: [{at: 15s, capacity: 600kbps}, {at: 30s, capacity: 2Mbps}]
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: v, count: 5, path: [v], watch: {cameras: cam}, carrier: websocket}
