# Five viewers have one address and links of their own. Those are about in proportion to their layers, so they pass for a crowd, and one stays a layer low.
seed: 9
duration: 60s
relays: 1
links:
  up: {capacity: 20Mbps, delay: 15ms}
  nat: {shared: true, delay: 1ms}
  v: {capacity: [1.8Mbps, 6Mbps], delay: [20ms, 30ms], queue: {kind: codel, size: [100ms, 300ms]}}
cameras:
  - {name: cam, count: 4, path: [up]}
viewers:
  - {name: v, count: 5, path: [nat, v], watch: {cameras: cam}}
