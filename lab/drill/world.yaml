# The target on real machines, for `drill --crowds --relays --part`: see docs/reference/lab.md. It has the size and the regions of
# scenarios/zones/harrowgate-world.yaml. Nobody hops or shares a link, so each part is judged where it runs. The many relays and the thin
# mix of layers are for a network that carries 70,000 packets a second from each.
name: world
seed: 1
duration: 130s
relay_capacity: 650
zones:
  - {name: eu/a, relays: 31}
  - {name: eu/b, relays: 31}
  - {name: eu/c, relays: 31}
  - {name: us/a, relays: 13}
  - {name: us/b, relays: 13}
  - {name: us/c, relays: 13}
  - {name: ap/a, relays: 9}
  - {name: ap/b, relays: 9}
  - {name: ap/c, relays: 9}
distances:
  - {between: [eu, us], delay: 40ms}
  - {between: [us, ap], delay: 55ms}
  - {between: [eu, ap], delay: 85ms}
links:
  up: {capacity: [8Mbps, 30Mbps], delay: [10ms, 30ms]}
  for-base: {capacity: [500kbps, 1.2Mbps], delay: [5ms, 35ms]}
  for-middle: {capacity: [1.8Mbps, 3.5Mbps], delay: [5ms, 35ms]}
  for-top: {capacity: [5Mbps, 50Mbps], delay: [5ms, 35ms]}
cameras:
  - {name: eu-three, in: eu, count: 1000, path: [up], clock: {offset: [-2s, 2s]}}
  - {name: eu-two, in: eu, count: 4000, path: [up], clock: {offset: [-2s, 2s]}, layers: [300kbps, 1.2Mbps]}
  - {name: us-three, in: us, count: 600, path: [up], clock: {offset: [-2s, 2s]}}
  - {name: us-two, in: us, count: 2400, path: [up], clock: {offset: [-2s, 2s]}, layers: [300kbps, 1.2Mbps]}
  - {name: ap-three, in: ap, count: 400, path: [up], clock: {offset: [-2s, 2s]}}
  - {name: ap-two, in: ap, count: 1600, path: [up], clock: {offset: [-2s, 2s]}, layers: [300kbps, 1.2Mbps]}
viewers:
  - {name: eu-top, in: eu, count: 600, path: [for-top], watch: {cameras: eu-three}, join: &join {at: 5s, over: 25s}}
  - {name: eu-middle, in: eu, count: 1200, path: [for-middle], watch: {cameras: eu-three}, join: *join}
  - {name: eu-best-of-two, in: eu, count: 900, path: [for-top], watch: {cameras: eu-two, zipf: 0.6}, join: *join}
  - {name: eu-base, in: eu, count: 21300, path: [for-base], watch: {cameras: eu-two, zipf: 0.6}, join: *join}
  - {name: eu-abroad, in: eu, count: 6000, path: [for-base], watch: {cameras: us-two, zipf: 0.6}, join: *join}
  - {name: us-top, in: us, count: 360, path: [for-top], watch: {cameras: us-three}, join: *join}
  - {name: us-middle, in: us, count: 720, path: [for-middle], watch: {cameras: us-three}, join: *join}
  - {name: us-best-of-two, in: us, count: 540, path: [for-top], watch: {cameras: us-two, zipf: 0.6}, join: *join}
  - {name: us-base, in: us, count: 12780, path: [for-base], watch: {cameras: us-two, zipf: 0.6}, join: *join}
  - {name: us-abroad, in: us, count: 3600, path: [for-base], watch: {cameras: eu-two, zipf: 0.6}, join: *join}
  - {name: ap-top, in: ap, count: 240, path: [for-top], watch: {cameras: ap-three}, join: *join}
  - {name: ap-middle, in: ap, count: 480, path: [for-middle], watch: {cameras: ap-three}, join: *join}
  - {name: ap-best-of-two, in: ap, count: 360, path: [for-top], watch: {cameras: ap-two, zipf: 0.6}, join: *join}
  - {name: ap-base, in: ap, count: 8520, path: [for-base], watch: {cameras: ap-two, zipf: 0.6}, join: *join}
  - {name: ap-abroad, in: ap, count: 2400, path: [for-base], watch: {cameras: us-two, zipf: 0.6}, join: *join}
faults:
  - {at: 60s, do: kill, zone: eu/a, for: 25s}
