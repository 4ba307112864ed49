# A relay is paused just after its viewers' links have fallen. Its timers stand still, and its kernel would go on sending what it was given.
seed: 1
duration: 20s
relays: 1
links:
  up: {capacity: 6.5Mbps, delay: 20ms}
  falling: {capacity: 6Mbps, delay: 20ms, steps: [{at: 15s, capacity: 100kbps}]}
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: v, carrier: websocket, count: 3, path: [falling], watch: {cameras: cam}}
faults:
  - {at: 15.25s, do: pause, relay: 0, for: 2s}
