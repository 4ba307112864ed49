# The brief's fleet in three zones on real machines, for `drill --crowds --relays --part`: see docs/reference/lab.md.
# It has the thin mix of layers of world.yaml, for a network that carries 70,000 packets a second from each relay.
name: fleet-zone-lost
seed: 1
duration: 130s
relay_capacity: 600
zones:
  - {name: eu/a, relays: 20}
  - {name: eu/b, relays: 20}
  - {name: eu/c, relays: 20}
links:
  up: {capacity: [8Mbps, 30Mbps], delay: [10ms, 30ms]}
  for-base: {capacity: [500kbps, 1.2Mbps], delay: [5ms, 35ms]}
  for-middle: {capacity: [1.8Mbps, 3.5Mbps], delay: [5ms, 35ms]}
  for-top: {capacity: [5Mbps, 50Mbps], delay: [5ms, 35ms]}
cameras:
  - {name: eu-three, in: eu, count: 600, path: [up], clock: {offset: [-2s, 2s]}}
  - {name: eu-two, in: eu, count: 2400, path: [up], clock: {offset: [-2s, 2s]}, layers: [300kbps, 1.2Mbps]}
viewers:
  - {name: eu-top, in: eu, count: 360, path: [for-top], watch: {cameras: eu-three}, join: &join {at: 5s, over: 25s}}
  - {name: eu-middle, in: eu, count: 720, path: [for-middle], watch: {cameras: eu-three}, join: *join}
  - {name: eu-best-of-two, in: eu, count: 540, path: [for-top], watch: {cameras: eu-two, zipf: 0.6}, join: *join}
  - {name: eu-base, in: eu, count: 16380, path: [for-base], watch: {cameras: eu-two, zipf: 0.6}, join: *join}
faults:
  - {at: 60s, do: kill, zone: eu/a, for: 25s}
