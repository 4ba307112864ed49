# A still scene takes a small share of each layer's rate. Layers were chosen and paced for that
# share, so when the scene moved, viewers froze: on narrow links, and on fast ones too.
seed: 1
duration: 100s
relays: 3
relay_capacity: 12
links:
  up: {capacity: 10Mbps, delay: 15ms}
  thin-up: {capacity: 2.5Mbps, delay: 15ms}
  fast: {capacity: 100Mbps, delay: [10ms, 40ms]}
  narrow: {capacity: [400kbps, 3Mbps], delay: [10ms, 40ms]}
cameras:
  - {name: parks, path: [up], still: [{at: 12s, for: 30s, share: 10%}, {at: 52s, for: 30s, share: 35%}]}
  - {name: parked, path: [up], still: &parked [{at: 0s, for: 42s, share: 10%}, {at: 52s, for: 30s, share: 3%}]}
  - {name: declared, path: [up], still: *parked, declares_layers: true}
  - {name: thin, path: [thin-up], still: *parked, declares_layers: true}
viewers:
  # More than one relay carries, so that some are fed through another.
  - {name: parked-fast, count: 14, path: [fast], watch: {cameras: parked}}
  - {name: parks-fast, path: [fast], watch: {cameras: parks}}
  - {name: parks-narrow, count: 4, path: [narrow], watch: {cameras: parks}}
  - {name: declared-narrow, count: 4, path: [narrow], watch: {cameras: declared}}
  - {name: thin-fast, path: [fast], watch: {cameras: thin}}
