# Steady links, each noisy in one way, over wider ranges than scenarios/noisy-links.yaml.
name: noise
seed: 1
duration: 200s
relays: 1
links:
  up: {capacity: 10Mbps, delay: 20ms, jitter: 3ms, loss: {rate: 0.2%}}
  wifi: {capacity: [400kbps, 6Mbps], delay: [5ms, 60ms], jitter: [2ms, 10ms], batch: [4ms, 20ms], loss: {rate: [0.1%, 1.5%], burst: 3}, reorder: [0.1%, 1%], duplicate: 0.5%}
  jittery: {capacity: [400kbps, 6Mbps], delay: [30ms, 70ms], jitter: [10ms, 22ms], batch: 10ms}
  batchy: {capacity: [400kbps, 6Mbps], delay: [10ms, 50ms], batch: [15ms, 45ms]}
  lossy: {capacity: [400kbps, 6Mbps], delay: [10ms, 50ms], loss: {rate: 2%, burst: 2}}
  policed: {capacity: [400kbps, 6Mbps], delay: [10ms, 60ms], queue: {kind: policer, size: [40ms, 1200ms]}}
  polnoisy: {capacity: [400kbps, 6Mbps], delay: [10ms, 60ms], jitter: 4ms, loss: {rate: 1%}, queue: {kind: policer, size: [100ms, 600ms]}}
  shallow: {capacity: [400kbps, 6Mbps], delay: [10ms, 60ms], queue: {kind: droptail, size: [15ms, 50ms]}}
  codel: {capacity: [400kbps, 6Mbps], delay: [10ms, 70ms], jitter: [0ms, 5ms], queue: {kind: codel}}
  fq: {capacity: [400kbps, 6Mbps], delay: [10ms, 70ms], queue: {kind: fq_codel}}
  thinret: {capacity: [400kbps, 6Mbps], delay: [10ms, 50ms], reverse: {capacity: [40kbps, 100kbps], loss: {rate: [2%, 10%]}}}
  thin: {capacity: [345kbps, 480kbps], delay: [10ms, 60ms], jitter: [0ms, 5ms], queue: {kind: droptail, size: [60ms, 1s]}}
cameras:
  - {name: cam, count: 8, path: [up], frame_spread: 20%}
viewers:
  - {name: wifi, count: 14, path: [wifi], watch: {cameras: cam}}
  - {name: jittery, count: 14, path: [jittery], watch: {cameras: cam}}
  - {name: batchy, count: 14, path: [batchy], watch: {cameras: cam}}
  - {name: lossy, count: 14, path: [lossy], watch: {cameras: cam}}
  - {name: policed, count: 14, path: [policed], watch: {cameras: cam}}
  - {name: polnoisy, count: 14, path: [polnoisy], watch: {cameras: cam}}
  - {name: shallow, count: 14, path: [shallow], watch: {cameras: cam}}
  - {name: codel, count: 14, path: [codel], watch: {cameras: cam}}
  - {name: fq, count: 14, path: [fq], watch: {cameras: cam}}
  - {name: thinret, count: 14, path: [thinret], watch: {cameras: cam}}
  - {name: thin, count: 14, path: [thin], watch: {cameras: cam}}
