# A queue of a few packets drops TCP's bursts. That once kept its window small, and viewers on a WebSocket a layer or two low.
seed: 1
duration: 70s
relays: 1
links:
  up: {capacity: 20Mbps, delay: 15ms}
  short: {capacity: [5Mbps, 8Mbps], delay: [20ms, 50ms], queue: {kind: droptail, size: [3ms, 6ms]}}
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: v, count: 4, path: [short], watch: {cameras: cam}, carrier: websocket}
