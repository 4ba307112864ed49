# A relay that hears nobody gives up its leases and says so. Its kernel must not retransmit video after the next relay has begun.
name: websocket-surrender
seed: 2
duration: 15s
relays: 3
links:
  up: {capacity: 3047kbps, delay: 23ms}
  v0: {capacity: 1921kbps, delay: 40ms}
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: v0, path: [v0], watch: {cameras: cam}, carrier: websocket}
faults:
  - {at: 7.08s, do: isolate, direction: inbound, relay: busiest}
