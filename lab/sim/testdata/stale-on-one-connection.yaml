# As stale-in-the-kernel.yaml, for viewers that open no subflows.
name: stale-in-the-kernel
seed: 1
duration: 60s
relays: 1
links:
  up: {capacity: 6.5Mbps, delay: 20ms}
  lossy: {capacity: 5Mbps, delay: 75ms, loss: {rate: 1%}}
  falling: {capacity: 6Mbps, delay: 20ms, steps: [{at: 35s, capacity: 600kbps}]}
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: lossy, carrier: websocket, one_connection: true, count: 6, path: [lossy], watch: {cameras: cam}}
  - {name: falling, carrier: websocket, one_connection: true, count: 3, path: [falling], watch: {cameras: cam}}
