# Viewers arrive at a relay that reads its reports late, and goes on doing so. They must still find their layers.
name: join-under-slow-feedback
seed: 1
duration: 60s
relays: 1
links:
  up: {capacity: 10Mbps, delay: 20ms}
  home: {capacity: [1Mbps, 7Mbps], delay: [5ms, 35ms]}
  policed: {capacity: [1Mbps, 6Mbps], delay: [10ms, 30ms], queue: {kind: policer, size: 200ms}}
cameras:
  - {name: cam, count: 3, path: [up]}
viewers:
  - {name: home, count: 12, path: [home], watch: {cameras: cam}, join: {at: 0s, over: 8s}}
  - {name: policed, count: 6, path: [policed], watch: {cameras: cam}, join: {at: 0s, over: 8s}}
faults:
  - {at: 1s, do: slow_feedback, relay: 0, for: 58s, lag: 250ms}
