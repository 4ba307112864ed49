# Other traffic crosses the 85% line for a few seconds at a time. The layer gets through, and must stay.
name: passing-traffic
seed: 1
duration: 200s
relays: 1
links:
  up: {capacity: 10Mbps, delay: 20ms}
  link: {capacity: 5.1Mbps, delay: 25ms, cross: [{kind: onoff, rate: 1.15Mbps, burst: 2s, idle: 8s}]}
cameras:
  - {name: cam, count: 2, path: [up]}
viewers:
  - {name: viewer, count: 4, path: [link], watch: {cameras: cam}}
