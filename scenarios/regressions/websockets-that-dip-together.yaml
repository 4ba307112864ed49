# Viewers on WebSockets dip together, and take each other for a crowd. Each ramp ends in a drop, whose repair must not pass for a queue.
seed: 4
duration: 70s
relays: 1
links:
  up: {capacity: 20Mbps, delay: 15ms}
  v:
    capacity: 2Mbps
    delay: [20ms, 30ms]
    queue: {kind: codel, size: [100ms, 300ms]}
    steps: [{at: 10s, capacity: 600kbps}, {at: 20s, capacity: 2Mbps}]
cameras:
  - {name: cam, count: 4, path: [up]}
viewers:
  - {name: v, count: 8, path: [v], watch: {cameras: cam}, carrier: websocket}
