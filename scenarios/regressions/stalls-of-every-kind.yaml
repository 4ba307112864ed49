# Five patterns of stall, on links that only just fit their layers. No frame may be late without a keyframe on its way.
name: stalls-of-every-kind
duration: 150s
relays: 1
links:
  up: {capacity: 6.5Mbps, delay: [10ms, 40ms]}
  base: {capacity: [400kbps, 600kbps], delay: [30ms, 60ms], jitter: 2ms}
  mid: {capacity: [1.5Mbps, 2Mbps], delay: [30ms, 60ms], jitter: 2ms}
  top: {capacity: [4.35Mbps, 6Mbps], delay: [30ms, 60ms], jitter: 2ms}
  any: {capacity: [500kbps, 8Mbps], delay: [10ms, 60ms], jitter: 2ms}
cameras:
  - {name: cam, count: 6, path: [up], clock: {offset: [-3s, 3s]}}
viewers:
  - {name: base, count: 8, path: [base], watch: {cameras: cam}}
  - {name: mid, count: 12, path: [mid], watch: {cameras: cam}}
  - {name: top, count: 8, path: [top], watch: {cameras: cam}}
  - {name: any, count: 8, path: [any], watch: {cameras: cam}}
faults:
  - {at: 36s, do: stall, relay: 0, for: 20s, each: 120ms, every: 1s}
  - {at: 60s, do: stall, relay: 0, for: 15s, each: 60ms, every: 250ms}
  - {at: 80s, do: stall, relay: 0, for: 20s, each: 200ms, every: 2300ms}
  - {at: 105s, do: stall, relay: 0, for: 20s, each: 150ms, every: 700ms}
  - {at: 130s, do: stall, relay: 0, for: 15s, each: 100ms, every: 450ms}
