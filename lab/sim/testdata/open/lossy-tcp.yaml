# A WebSocket at a round trip of 150 ms that loses 1% of its packets.
seed: 1
duration: 60s
links:
  up: {capacity: 20Mbps, delay: 15ms}
  lossy: {capacity: 5Mbps, delay: 75ms, loss: {rate: 1%}}
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: v, count: 4, carrier: websocket, path: [lossy], watch: {cameras: cam}}
