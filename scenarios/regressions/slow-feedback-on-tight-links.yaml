# A relay that was only late in reading took itself for half asleep, and sent at twice what the link carried.
name: slow-feedback-on-tight-links
seed: 1
duration: 70s
relays: 1
links:
  up: {capacity: 10Mbps, delay: 20ms}
  shallow: {capacity: [4.4Mbps, 5.5Mbps], delay: [10ms, 30ms], queue: {kind: droptail, size: 30ms}}
  policed: {capacity: [4.4Mbps, 5.5Mbps], delay: [10ms, 30ms], queue: {kind: policer, size: 50ms}}
cameras:
  - {name: cam, count: 2, path: [up]}
viewers:
  - {name: shallow, count: 4, path: [shallow], watch: {cameras: cam}, join: {at: 0s, over: 5s}}
  - {name: policed, count: 4, path: [policed], watch: {cameras: cam}, join: {at: 0s, over: 5s}}
faults:
  - {at: 40s, do: slow_feedback, relay: 0, for: 20s, lag: 300ms}
