# A relay is drained, and viewers on clean WebSockets 135 ms away freeze for half a second or more.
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
