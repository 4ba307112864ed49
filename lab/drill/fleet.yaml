# The whole fleet on real machines, for `drill --relays --part`: see docs/reference/lab.md.
# Nobody hops or shares a link, so each part is judged where it runs. The mix of
# layers keeps a relay near 50,000 packets a second, for a network that carries no more.
name: fleet
seed: 1
duration: 180s
relays: 60
links:
  up: {capacity: [8Mbps, 30Mbps], delay: [10ms, 40ms]}
  for-base: {capacity: [500kbps, 1.2Mbps], delay: [5ms, 35ms]}
  for-middle: {capacity: [1.8Mbps, 3.5Mbps], delay: [5ms, 35ms]}
  for-top: {capacity: [5Mbps, 50Mbps], delay: [5ms, 35ms]}
cameras:
  - {name: three, count: 600, path: [up], clock: {offset: [-2s, 2s]}}
  - {name: two, count: 2400, path: [up], clock: {offset: [-2s, 2s]}, layers: [300kbps, 1.2Mbps]}
viewers:
  - {name: top, count: 1200, path: [for-top], watch: {cameras: three}, join: {at: 5s, over: 40s}}
  - {name: middle, count: 2400, path: [for-middle], watch: {cameras: three}, join: {at: 5s, over: 40s}}
  - {name: best-of-two, count: 1800, path: [for-top], watch: {cameras: two}, join: {at: 5s, over: 40s}}
  - {name: base, count: 12600, path: [for-base], watch: {cameras: two}, join: {at: 5s, over: 40s}}
faults:
  - {at: 110s, do: kill, relay: 2, for: 30s}
