# A lump of jitter passed for a queue, which ended the search for the policer, and a forbidden layer was kept for good.
name: jitter-passes-for-a-queue
seed: 57
duration: 70s
relays: 1
links:
  up: {capacity: 10Mbps, delay: 20ms}
  link: {capacity: [3.9Mbps, 4.07Mbps], delay: 50ms, jitter: 4ms, loss: {rate: 1%}, queue: {kind: policer, size: 400ms}}
cameras:
  - {name: cam, count: 2, path: [up]}
viewers:
  - {name: viewer, count: 6, path: [link], watch: {cameras: cam}}
