# A zone dies at peak. These are the clients of make test-peak, and each relay pays for its work from a slow core.
duration: 40s
relay_cpu: 32%
zones: [{name: eu/a}, {name: eu/b}, {name: eu/c}]
links:
  up: {capacity: [8Mbps, 30Mbps], delay: [10ms, 30ms]}
  for-base: {capacity: [500kbps, 1.2Mbps], delay: [5ms, 35ms]}
  for-middle: {capacity: [1.8Mbps, 3.5Mbps], delay: [5ms, 35ms]}
  for-top: {capacity: [5Mbps, 50Mbps], delay: [5ms, 35ms]}
cameras:
  - {name: three, count: 11, path: [up], declares_layers: true}
  - {name: two, count: 44, path: [up], declares_layers: true, layers: [300kbps, 1.2Mbps]}
viewers:
  - {name: top, count: 22, path: [for-top], watch: {cameras: three}, join: {at: 1s, over: 8s}}
  - {name: middle, count: 44, path: [for-middle], watch: {cameras: three}, join: {at: 1s, over: 8s}}
  - {name: best-of-two, count: 33, path: [for-top], watch: {cameras: two}, join: {at: 1s, over: 8s}}
  - {name: base, count: 231, path: [for-base], watch: {cameras: two}, join: {at: 1s, over: 8s}}
faults:
  - {at: 24s, do: kill, zone: eu/c}
