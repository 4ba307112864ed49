# WebSockets that lose a packet in 1,000 dip to 800 kbps for 12 s. One is not back on the top layer 30 s later.
seed: 24
duration: 70s
links:
  up: {capacity: 20Mbps, delay: 15ms}
  v:
    capacity: 6Mbps
    delay: [10ms, 30ms]
    loss: {rate: 0.1%}
    queue: {size: 100ms}
    steps: [{at: 10s, capacity: 800kbps}, {at: 22s, capacity: 6Mbps}]
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: v, count: 5, path: [v], watch: {cameras: cam}, carrier: websocket}
