# WebSockets fall to 600 kbps. Where TCP's window shrinks before the fall has been measured, it passes for a chance loss, and the layer is kept for 3 s.
seed: 3
duration: 15s
relays: 1
links:
  up: {capacity: 20Mbps, delay: 15ms}
  v:
    capacity: 2Mbps
    delay: [20ms, 30ms]
    queue: {kind: codel, size: [100ms, 300ms]}
    steps: [{at: 10s, capacity: 600kbps}]
cameras:
  - {name: cam, count: 4, path: [up]}
viewers:
  - {name: v, count: 8, path: [v], watch: {cameras: cam}, carrier: websocket}
