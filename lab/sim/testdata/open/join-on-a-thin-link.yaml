# Viewers join on clean links that the base layer only just fits, and whose queues are short.
seed: 8
duration: 20s
links:
  up: {capacity: 20Mbps, delay: 15ms}
  v: {capacity: [342kbps, 350kbps], delay: [10ms, 40ms], queue: {kind: droptail, size: 50ms}}
cameras:
  - {name: cam, count: 3, path: [up]}
viewers:
  - {name: v, count: 12, path: [v], watch: {cameras: cam}, join: {at: 0s, over: 5s}}
