# On a link that only just carries the base layer, its own queue passed for TCP's, and parity overfilled it.
name: own-queue-is-no-tide
seed: 1
duration: 200s
relays: 1
links:
  up: {capacity: 10Mbps, delay: 20ms}
  link: {capacity: [345kbps, 352kbps], delay: 25ms}
cameras:
  - {name: cam, count: 2, path: [up]}
viewers:
  - {name: viewer, count: 24, path: [link], watch: {cameras: cam}}
