# A zone lost on real machines, for `drill --relays --part`: see docs/reference/lab.md. Each relay has 60% of its seats taken.
name: zone-lost
seed: 1
duration: 160s
relay_capacity: 600
zones:
  - {name: eu/a, relays: 6}
  - {name: eu/b, relays: 6}
  - {name: eu/c, relays: 6}
  - {name: us/a, relays: 2}
distances:
  - {between: [eu, us], delay: 40ms}
links:
  up: {capacity: [8Mbps, 30Mbps], delay: [10ms, 30ms]}
  for-base: {capacity: [500kbps, 1.2Mbps], delay: [5ms, 35ms]}
  for-middle: {capacity: [1.8Mbps, 3.5Mbps], delay: [5ms, 35ms]}
  for-top: {capacity: [5Mbps, 50Mbps], delay: [5ms, 35ms]}
cameras:
  - {name: three, in: eu, count: 216, path: [up], clock: {offset: [-2s, 2s]}}
  - {name: two, in: eu, count: 864, path: [up], clock: {offset: [-2s, 2s]}, layers: [300kbps, 1.2Mbps]}
  - {name: west, in: us, count: 120, path: [up], layers: [300kbps, 1.2Mbps]}
viewers:
  - {name: top, in: eu, count: 432, path: [for-top], watch: {cameras: three}, join: {at: 5s, over: 35s}}
  - {name: middle, in: eu, count: 864, path: [for-middle], watch: {cameras: three}, join: {at: 5s, over: 35s}}
  - {name: best-of-two, in: eu, count: 648, path: [for-top], watch: {cameras: two, zipf: 0.6}, join: {at: 5s, over: 35s}}
  - {name: base, in: eu, count: 4374, path: [for-base], watch: {cameras: two, zipf: 0.6}, join: {at: 5s, over: 35s}}
  - {name: abroad, in: us, count: 162, path: [for-base], watch: {cameras: two}, join: {at: 5s, over: 35s}}
  - {name: western, in: us, count: 720, path: [for-base], watch: {cameras: west}, join: {at: 5s, over: 35s}}
faults:
  - {at: 70s, do: kill, zone: eu/a, for: 25s}
