# A queue that was sized for a slow link holds two packets. It drops bursts, and passed for a policer.
name: two-packet-queue
seed: 1
duration: 90s
relays: 1
links:
  up: {capacity: 10Mbps, delay: 20ms}
  link: {capacity: 500kbps, delay: 20ms, queue: {kind: droptail, size: 50ms}, steps: [{at: 10s, capacity: 5.5Mbps}]}
cameras:
  - {name: cam, count: 2, path: [up]}
viewers:
  - {name: viewer, count: 4, path: [link], watch: {cameras: cam}}
