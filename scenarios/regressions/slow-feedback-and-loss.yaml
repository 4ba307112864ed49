# While a relay reads reports late, a lost packet cannot be asked for in time.
name: slow-feedback-and-loss
duration: 120s
relays: 2
links:
  up: {capacity: 6Mbps, delay: 20ms}
  home: {capacity: [800kbps, 3Mbps], delay: [5ms, 50ms], loss: {rate: 0.5%}}
cameras:
  - {name: cam, path: [up], layers: [200kbps, 500kbps, 1200kbps]}
viewers:
  - {name: home, count: 12, path: [home], watch: {cameras: cam}}
faults:
  - {at: 15s, do: slow_feedback, relay: busiest, for: 60s, lag: 350ms}
