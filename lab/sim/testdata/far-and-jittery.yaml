# Far viewers on jittery links fail over. Their credit wanes, and the time that a keyframe has wobbles about what it needs.
duration: 70s
relays: 2
links:
  up: {capacity: 20Mbps, delay: 11ms}
  jittery: {capacity: 1.9Mbps, delay: [160ms, 170ms], jitter: [5ms, 10ms]}
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: jittery, count: 6, path: [jittery], watch: {cameras: cam}}
faults:
  - {at: 25s, do: drain, relay: busiest}
