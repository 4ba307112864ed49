# The slowest and furthest of harrowgate.yaml's vans, without the rest of the fleet.
seed: 6
duration: 120s
links:
  up: {capacity: [7Mbps, 30Mbps], delay: [30ms, 40ms], jitter: 3ms, loss: {rate: 0.1%}}
  carrier: {shared: true, delay: 8ms}
  lte: {capacity: [500kbps, 1.6Mbps], delay: [40ms, 50ms], jitter: 5ms, batch: 8ms, loss: {rate: 0.2%, burst: 2}}
cameras:
  - {name: cam, count: 10, path: [up], clock: {offset: [-2s, 2s]}}
viewers:
  - {name: vans, count: 30, path: [carrier, lte], watch: {cameras: cam, zipf: 0.8}, join: {at: 0s, over: 20s}}
relays: 3
faults:
  - {at: 60s, do: stall, relay: busiest, for: 30s, each: 100ms, every: 800ms}
