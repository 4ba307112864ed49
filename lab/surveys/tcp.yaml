# A viewer with a link of their own, and downloads in its queue.
name: tcp
seed: 1
duration: 260s
relays: 1
links:
  up: {capacity: 10Mbps, delay: 20ms, jitter: 3ms, loss: {rate: 0.2%}}
  given: {capacity: [2Mbps, 12Mbps], delay: 20ms, queue: {kind: droptail, size: 100ms}, cross: [{kind: tcp, flows: 1, from: [40s, 70s], until: [170s, 200s]}]}
  deep: {capacity: [2Mbps, 14Mbps], delay: [10ms, 40ms], queue: {kind: droptail, size: [120ms, 220ms]}, cross: [{kind: tcp, flows: 1, from: [40s, 70s], until: [170s, 200s]}]}
  shallow: {capacity: [2Mbps, 14Mbps], delay: [10ms, 50ms], queue: {kind: droptail, size: [30ms, 80ms]}, cross: [{kind: tcp, flows: 1, from: [40s, 70s], until: [170s, 200s]}]}
  many: {capacity: [3Mbps, 25Mbps], delay: [10ms, 40ms], queue: {kind: droptail, size: [60ms, 150ms]}, cross: [{kind: tcp, flows: 3, from: [40s, 70s], until: [170s, 200s]}]}
  always: {capacity: [2Mbps, 14Mbps], delay: [10ms, 40ms], queue: {kind: droptail, size: [60ms, 150ms]}, cross: [{kind: tcp, flows: 1}]}
  codel: {capacity: [2Mbps, 14Mbps], delay: [10ms, 40ms], queue: {kind: codel}, cross: [{kind: tcp, flows: 1, from: [40s, 70s], until: [170s, 200s]}]}
  fq: {capacity: [2Mbps, 14Mbps], delay: [10ms, 40ms], queue: {kind: fq_codel}, cross: [{kind: tcp, flows: 1, from: [40s, 70s], until: [170s, 200s]}]}
  fq2: {capacity: [2Mbps, 18Mbps], delay: [10ms, 40ms], queue: {kind: fq_codel}, cross: [{kind: tcp, flows: 2, from: 0s, until: 250s}]}
  policed: {capacity: [2Mbps, 14Mbps], delay: [10ms, 40ms], queue: {kind: policer, size: [100ms, 400ms]}, cross: [{kind: tcp, flows: 1, from: [40s, 70s], until: [170s, 200s]}]}
  wifi: {capacity: [2Mbps, 14Mbps], delay: [10ms, 40ms], jitter: 4ms, batch: 6ms, loss: {rate: 0.2%}, queue: {kind: droptail, size: [60ms, 150ms]}, cross: [{kind: tcp, flows: 1, from: [40s, 70s], until: [170s, 200s]}]}
cameras:
  - {name: cam, count: 8, path: [up], frame_spread: 20%}
viewers:
  - {name: given, count: 12, path: [given], watch: {cameras: cam}}
  - {name: deep, count: 12, path: [deep], watch: {cameras: cam}}
  - {name: shallow, count: 12, path: [shallow], watch: {cameras: cam}}
  - {name: many, count: 12, path: [many], watch: {cameras: cam}}
  - {name: always, count: 12, path: [always], watch: {cameras: cam}}
  - {name: codel, count: 12, path: [codel], watch: {cameras: cam}}
  - {name: fq, count: 12, path: [fq], watch: {cameras: cam}}
  - {name: fq2, count: 12, path: [fq2], watch: {cameras: cam}}
  - {name: policed, count: 12, path: [policed], watch: {cameras: cam}}
  - {name: wifi, count: 12, path: [wifi], watch: {cameras: cam}}
