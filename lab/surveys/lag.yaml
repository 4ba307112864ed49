# Every kind of link on relays that lag. See journal/bugs/layers/a-relay-that-lags.md, and try each fault by itself.
name: lag
seed: 9
duration: 100s
relays: 2
backbone: {delay: 5ms}
links:
  up: {capacity: [7Mbps, 30Mbps], delay: [10ms, 40ms], jitter: 3ms, loss: {rate: 0.1%}}
  policed: {capacity: [1Mbps, 6Mbps], delay: [10ms, 30ms], queue: {kind: policer, size: 200ms}}
  tightpol: {capacity: [1Mbps, 6Mbps], delay: [10ms, 30ms], queue: {kind: policer, size: 50ms}}
  home: {capacity: [1Mbps, 7Mbps], delay: [5ms, 35ms]}
  shallow: {capacity: [1Mbps, 7Mbps], delay: [5ms, 35ms], queue: {kind: droptail, size: 30ms}}
  codel: {capacity: [1Mbps, 7Mbps], delay: [5ms, 35ms], queue: {kind: codel}}
  lte: {capacity: [500kbps, 8Mbps], delay: [20ms, 50ms], jitter: 5ms, batch: 8ms, loss: {rate: 0.2%, burst: 2}}
  lossy: {capacity: [1Mbps, 7Mbps], delay: [10ms, 35ms], loss: {rate: 1.5%}}
cameras:
  - {name: cam, count: 12, path: [up], clock: {offset: [-2s, 2s]}}
viewers:
  - {name: policed, count: 60, path: [policed], watch: {cameras: cam, zipf: 0.8}, join: {at: 0s, over: 10s}}
  - {name: tightpol, count: 25, path: [tightpol], watch: {cameras: cam, zipf: 0.8}, join: {at: 0s, over: 10s}}
  - {name: home, count: 25, path: [home], watch: {cameras: cam, zipf: 0.8}, join: {at: 0s, over: 10s}}
  - {name: shallow, count: 25, path: [shallow], watch: {cameras: cam, zipf: 0.8}, join: {at: 0s, over: 10s}}
  - {name: codel, count: 25, path: [codel], watch: {cameras: cam, zipf: 0.8}, join: {at: 0s, over: 10s}}
  - {name: lte, count: 25, path: [lte], watch: {cameras: cam, zipf: 0.8}, join: {at: 0s, over: 10s}}
  - {name: lossy, count: 25, path: [lossy], watch: {cameras: cam, zipf: 0.8}, join: {at: 0s, over: 10s}}
faults:
  - {at: 50s, do: slow_feedback, relay: random, count: 2, for: 30s, lag: 300ms}
  # - {at: 50s, do: slow_feedback, relay: random, count: 2, for: 30s, lag: 100ms}
  # - {at: 50s, do: stall, relay: random, count: 2, for: 30s, each: 100ms, every: 800ms}
  # - {at: 50s, do: stall, relay: random, count: 2, for: 30s, each: 150ms, every: 1s}
  # - {at: 50s, do: stall, relay: random, count: 2, for: 30s, each: 40ms, every: 200ms}
  # - {at: 2s, do: stall, relay: random, count: 2, for: 60s, each: 100ms, every: 800ms}
