# Two WebSockets share a queue of three packets. A probe or a ramp of one's makes the other lose segments, and its picture freezes.
seed: 1
duration: 60s
relays: 3
links:
  up: {capacity: 20Mbps, delay: 15ms}
  pair: {shared: true, capacity: 1576kbps, delay: 49ms, queue: {kind: droptail, size: 26ms}}
cameras:
  - {name: cam, path: [up], fps: 15}
viewers:
  - {name: v, count: 2, path: [pair], watch: {cameras: cam}, carrier: websocket}
