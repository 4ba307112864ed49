# WebSockets fall to 600 kbps. TCP's window shrinks and the link's queue goes, which must not pass for a layer that gets through.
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
