# A link falls for four seconds and is then as fast as ever. Losses with no queue had it taken for a shallow one, and no later probe was large enough to prove a layer.
name: base-for-ever-after-a-dip
seed: 1
duration: 100s
relays: 1
links:
  policed: {capacity: 10Mbps, delay: 20ms, queue: {kind: policer, size: 100ms}, steps: [{at: 20s, capacity: 800kbps}, {at: 24s, capacity: 10Mbps}]}
  queued: {capacity: 10Mbps, delay: 20ms, queue: {kind: droptail, size: [2ms, 12ms]}, steps: [{at: 20s, capacity: [300kbps, 1Mbps]}, {at: 24s, capacity: 10Mbps}]}
cameras:
  - {name: cam, count: 4, declares_layers: true}
viewers:
  - {name: policed, count: 4, path: [policed], watch: {cameras: cam}}
  - {name: queued, count: 8, path: [queued], watch: {cameras: cam}}
