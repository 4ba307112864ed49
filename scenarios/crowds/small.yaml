# Groups of 2 to 20, from barely enough for base to plenty, behind every kind of queue.
name: small-crowds
seed: 1
duration: 200s
relays: 3
links:
  up: {capacity: 10Mbps, delay: 20ms}
  pair: {shared: true, capacity: [1Mbps, 10Mbps], delay: 15ms, queue: {kind: droptail, size: [60ms, 400ms]}}
  trio: {shared: true, capacity: [2Mbps, 14Mbps], delay: 15ms, queue: {kind: codel}}
  five: {shared: true, capacity: [3Mbps, 24Mbps], delay: 25ms, queue: {kind: droptail, size: [60ms, 400ms]}}
  late: {shared: true, capacity: [10Mbps, 20Mbps], delay: 10ms, queue: {kind: droptail, size: 150ms}}
  fair: {shared: true, capacity: [4Mbps, 24Mbps], delay: 15ms, queue: {kind: fq_codel}}
  policed: {shared: true, capacity: [4Mbps, 24Mbps], delay: 15ms, queue: {kind: policer, size: 200ms}}
  busy: {shared: true, capacity: [14Mbps, 34Mbps], delay: 15ms, queue: {kind: droptail, size: 100ms}, cross: [{kind: cbr, rate: 8Mbps}]}
  tight: {shared: true, capacity: [7.2Mbps, 12Mbps], delay: 15ms, queue: {kind: droptail, size: 200ms}}
cameras:
  - {name: cam, count: 8, path: [up]}
viewers:
  - {name: pair, count: 2, path: [pair], watch: {cameras: cam}}
  - {name: trio, count: 3, path: [trio], watch: {cameras: cam}}
  - {name: five, count: 5, path: [five], watch: {cameras: cam, zipf: 2}}
  - {name: early, count: 3, path: [late], watch: {cameras: cam}}
  - {name: late, count: 3, path: [late], watch: {cameras: cam}, join: {at: 60s, over: 20s}}
  - {name: fair, count: 6, path: [fair], watch: {cameras: cam}}
  - {name: policed, count: 6, path: [policed], watch: {cameras: cam}}
  - {name: busy, count: 8, path: [busy], watch: {cameras: cam}}
  - {name: tight, count: 20, path: [tight], watch: {cameras: cam, zipf: 1}}
