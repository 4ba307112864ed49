# A relay is drained, and now and then a viewer on a clean WebSocket 135 ms away freezes for half a second.
seed: 1
duration: 30s
relays: 3
links:
  up: {capacity: 6.5Mbps, delay: 15ms}
  far: {capacity: 2Mbps, delay: [130ms, 140ms]}
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: v, carrier: websocket, count: 4, path: [far], watch: {cameras: cam}}
faults:
  - {at: 20s, do: drain, relay: busiest}
