# Viewers on WebSockets whose links lose packets, or fall. A loss shuts TCP's window, and what the kernel was given waits there until it is too old.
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
  - {name: lossy, carrier: websocket, count: 6, path: [lossy], watch: {cameras: cam}}
  - {name: falling, carrier: websocket, count: 3, path: [falling], watch: {cameras: cam}}
