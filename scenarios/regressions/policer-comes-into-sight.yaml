# A policer falls to where it matters. Short trains passed it, so a forbidden layer was taken again and again.
seed: 8
duration: 200s
relays: 1
links:
  cam1: {}
  view1a: {queue: {kind: policer, size: 65ms}, steps: [{at: 64.8s, capacity: 4923kbps}, {at: 85.0s, capacity: 1334kbps}, {at: 137.1s, capacity: 288kbps}]}
cameras:
  - {name: cam1, path: [cam1]}
viewers:
  - {name: view1a, path: [view1a], watch: {cameras: cam1}}
