# RFC 8867 §5.5: five flows share a link, at one-way delays from 10 to 150 ms.
name: rfc8867-5.5-round-trip-fairness
seed: 1
duration: 300s
relays: 1
links:
  up: {capacity: 20Mbps, delay: 5ms}
  neck: {shared: true, capacity: 9.33Mbps, delay: 10ms, jitter: 3ms}
  plus-15: {delay: 15ms}
  plus-40: {delay: 40ms}
  plus-90: {delay: 90ms}
  plus-140: {delay: 140ms}
cameras:
  - {name: cam, count: 5, path: [up]}
viewers:
  - {name: at-10ms, count: 1, path: [neck], watch: {cameras: cam}, join: {at: 0s, over: 0s}, leave: {at: 299s}}
  - {name: at-25ms, count: 1, path: [neck, plus-15], watch: {cameras: cam}, join: {at: 10s, over: 0s}, leave: {at: 299s}}
  - {name: at-50ms, count: 1, path: [neck, plus-40], watch: {cameras: cam}, join: {at: 20s, over: 0s}, leave: {at: 299s}}
  - {name: at-100ms, count: 1, path: [neck, plus-90], watch: {cameras: cam}, join: {at: 30s, over: 0s}, leave: {at: 299s}}
  - {name: at-150ms, count: 1, path: [neck, plus-140], watch: {cameras: cam}, join: {at: 40s, over: 0s}, leave: {at: 299s}}
