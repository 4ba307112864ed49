# One who hops away from a slow relay must not call in the bond on which its other viewers depend.
name: hop-under-slow-feedback
duration: 60s
relays: 2
links:
  up: {capacity: 6Mbps, delay: 20ms}
  home: {capacity: 2Mbps, delay: [5ms, 30ms]}
cameras:
  - {name: cam, count: 4, path: [up], layers: [300kbps]}
viewers:
  - {name: still, count: 12, path: [home], watch: {cameras: cam}}
  - {name: restless, count: 12, path: [home], watch: {cameras: cam}, hop_every: 4s}
faults:
  - {at: 35s, do: slow_feedback, relay: busiest, for: 2s, lag: 400ms}
  - {at: 42s, do: slow_feedback, relay: busiest, for: 2s, lag: 400ms}
  - {at: 49s, do: slow_feedback, relay: busiest, for: 2s, lag: 400ms}
