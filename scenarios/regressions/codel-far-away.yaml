# CoDel dropped from the small queue of a keyframe paced too fast, on a path too long for a repair.
name: codel-far-away
seed: 1
duration: 120s
relays: 1
links:
  up: {capacity: 10Mbps, delay: 20ms}
  link: {capacity: [4.34Mbps, 4.4Mbps], delay: 67ms, queue: {kind: fq_codel}}
cameras:
  - {name: cam, count: 2, path: [up]}
viewers:
  - {name: viewer, count: 6, path: [link], watch: {cameras: cam}}
