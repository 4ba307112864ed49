# A policer falls, and keeps a bucket that now lasts longer than our search for it did.
name: fallen-policer
seed: 1
duration: 130s
relays: 1
links:
  up: {capacity: 10Mbps, delay: 20ms}
  link: {capacity: 5.5Mbps, delay: 20ms, queue: {kind: policer, size: 400ms}, steps: [{at: 15s, capacity: 1.38Mbps}]}
cameras:
  - {name: cam, count: 2, path: [up]}
viewers:
  - {name: viewer, count: 4, path: [link], watch: {cameras: cam}}
