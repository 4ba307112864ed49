# Two far WebSockets share a link that has room for four, and loses a packet in 2,000. They are held a layer low for each other's sake.
seed: 1
duration: 120s
links:
  up: {capacity: 15Mbps, delay: 35ms}
  v: {shared: true, capacity: 16.6Mbps, delay: 60ms, loss: {rate: 0.05%}}
cameras:
  - {name: cam, path: [up], fps: 60}
viewers:
  - {name: v, count: 2, path: [v], watch: {cameras: cam}, carrier: websocket}
