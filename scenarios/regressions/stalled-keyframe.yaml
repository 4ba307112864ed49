# Stalls and slow feedback on long, tight links. A keyframe that a stall catches must not wait behind its backlog.
name: stalled-keyframe
duration: 70s
relays: 1
links:
  up: {capacity: 6.5Mbps, delay: [10ms, 40ms]}
  home: {capacity: [500kbps, 8Mbps], delay: [10ms, 60ms], jitter: 2ms}
cameras:
  - {name: cam, count: 6, path: [up], clock: {offset: [-3s, 3s]}}
viewers:
  - {name: home, count: 60, path: [home], watch: {cameras: cam, zipf: 1.1}, join: {at: 0s, over: 3s}}
faults:
  - {at: 35s, do: stall, relay: busiest, for: 20s, each: 120ms, every: 1s}
  - {at: 56s, do: slow_feedback, relay: busiest, for: 8s, lag: 300ms}
