# Noisy links whose capacity jumps at random, three times.
name: steps
seed: 1
duration: 260s
relays: 1
links:
  up: {capacity: 10Mbps, delay: 15ms}
  clean: {capacity: [400kbps, 6Mbps], delay: [10ms, 60ms], queue: {kind: droptail, size: [80ms, 600ms]}, steps: [{at: [50s, 60s], capacity: [380kbps, 6Mbps]}, {at: [110s, 120s], capacity: [380kbps, 6Mbps]}, {at: [170s, 180s], capacity: [380kbps, 6Mbps]}]}
  wifi: {capacity: [400kbps, 6Mbps], delay: [10ms, 40ms], jitter: 5ms, batch: 8ms, loss: {rate: 0.5%, burst: 3}, steps: [{at: [50s, 60s], capacity: [380kbps, 6Mbps]}, {at: [110s, 120s], capacity: [380kbps, 6Mbps]}, {at: [170s, 180s], capacity: [380kbps, 6Mbps]}]}
  jittery: {capacity: [400kbps, 6Mbps], delay: 40ms, jitter: 12ms, steps: [{at: [50s, 60s], capacity: [380kbps, 6Mbps]}, {at: [110s, 120s], capacity: [380kbps, 6Mbps]}, {at: [170s, 180s], capacity: [380kbps, 6Mbps]}]}
  lossy: {capacity: [400kbps, 6Mbps], delay: [10ms, 40ms], loss: {rate: 2%}, steps: [{at: [50s, 60s], capacity: [380kbps, 6Mbps]}, {at: [110s, 120s], capacity: [380kbps, 6Mbps]}, {at: [170s, 180s], capacity: [380kbps, 6Mbps]}]}
  codel: {capacity: [400kbps, 6Mbps], delay: [10ms, 40ms], queue: {kind: codel}, steps: [{at: [50s, 60s], capacity: [380kbps, 6Mbps]}, {at: [110s, 120s], capacity: [380kbps, 6Mbps]}, {at: [170s, 180s], capacity: [380kbps, 6Mbps]}]}
  policed: {capacity: [400kbps, 6Mbps], delay: [10ms, 40ms], queue: {kind: policer, size: [150ms, 500ms]}, steps: [{at: [50s, 60s], capacity: [380kbps, 6Mbps]}, {at: [110s, 120s], capacity: [380kbps, 6Mbps]}, {at: [170s, 180s], capacity: [380kbps, 6Mbps]}]}
  shallow: {capacity: [400kbps, 6Mbps], delay: [10ms, 40ms], queue: {kind: droptail, size: 50ms}, steps: [{at: [50s, 60s], capacity: [380kbps, 6Mbps]}, {at: [110s, 120s], capacity: [380kbps, 6Mbps]}, {at: [170s, 180s], capacity: [380kbps, 6Mbps]}]}
cameras:
  - {name: cam, count: 8, path: [up], frame_spread: 20%}
viewers:
  - {name: clean, count: 16, path: [clean], watch: {cameras: cam}}
  - {name: wifi, count: 16, path: [wifi], watch: {cameras: cam}}
  - {name: jittery, count: 16, path: [jittery], watch: {cameras: cam}}
  - {name: lossy, count: 16, path: [lossy], watch: {cameras: cam}}
  - {name: codel, count: 16, path: [codel], watch: {cameras: cam}}
  - {name: policed, count: 16, path: [policed], watch: {cameras: cam}}
  - {name: shallow, count: 16, path: [shallow], watch: {cameras: cam}}
