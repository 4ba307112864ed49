# A relay that is off a viewer's path is drained, and the viewer freezes. Its link only just fits the base layer.
seed: 1
duration: 32s
relays: 4
links:
  up: {}
  thin: {capacity: [290kbps, 305kbps], queue: {kind: codel, size: 477ms}}
cameras:
  - {name: cam, path: [up], layers: [252kbps]}
viewers:
  - {name: v, path: [thin], watch: {cameras: cam}, count: 12}
faults:
  - {at: 25s, do: drain, relay: random, for: 0.35s}
