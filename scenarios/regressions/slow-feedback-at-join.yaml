# A relay that reads reports late must still date frames rightly for a newcomer, and keep sending to the rest.
name: slow-feedback-at-join
seed: 1
duration: 24s
relays: 4
relay_capacity: 600
backbone: {delay: 5ms}
links:
  up: {capacity: 4Mbps, delay: 25ms}
  home: {capacity: [400kbps, 3Mbps], delay: [5ms, 50ms]}
cameras:
  - {name: cam, count: 1, path: [up], layers: [200kbps, 500kbps, 1200kbps]}
viewers:
  - {name: home, count: 20, path: [home], watch: {cameras: cam}, join: {at: 0s, over: 16s}}
faults:
  - {at: 8s, do: slow_feedback, relay: "camera:cam-0", for: 10s, lag: 300ms}
