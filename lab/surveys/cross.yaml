# A viewer with a link of their own, and other traffic that does not give way.
name: cross
seed: 1
duration: 260s
relays: 1
links:
  up: {capacity: 10Mbps, delay: 20ms, jitter: 3ms, loss: {rate: 0.2%}}
  cbr: {capacity: [3Mbps, 9Mbps], delay: [10ms, 50ms], cross: [{kind: cbr, rate: [1Mbps, 2.5Mbps], from: [40s, 70s], until: [150s, 190s]}]}
  cbrfat: {capacity: 20Mbps, delay: [10ms, 50ms], queue: {kind: droptail, size: [50ms, 300ms]}, cross: [{kind: cbr, rate: [13Mbps, 19.5Mbps], from: [0s, 60s]}]}
  onoff: {capacity: [2Mbps, 9Mbps], delay: [10ms, 50ms], cross: [{kind: onoff, rate: [500kbps, 1.6Mbps], burst: 2s, idle: 8s}]}
  onofffast: {capacity: [2Mbps, 9Mbps], delay: [10ms, 50ms], cross: [{kind: onoff, rate: [500kbps, 2Mbps], burst: [100ms, 500ms], idle: [500ms, 2s]}]}
  onoffbig: {capacity: [4Mbps, 10Mbps], delay: [10ms, 50ms], queue: {kind: droptail, size: [80ms, 300ms]}, cross: [{kind: onoff, rate: [2Mbps, 3.6Mbps], burst: [1s, 3s], idle: [4s, 10s]}]}
  onoffcodel: {capacity: [3Mbps, 9Mbps], delay: [10ms, 50ms], queue: {kind: codel}, cross: [{kind: onoff, rate: [500kbps, 2.5Mbps], burst: 1s, idle: 4s}]}
  fqcbr: {capacity: [3Mbps, 9Mbps], delay: [10ms, 50ms], queue: {kind: fq_codel}, cross: [{kind: cbr, rate: [1Mbps, 2.5Mbps]}]}
  polcbr: {capacity: [3Mbps, 9Mbps], delay: [10ms, 50ms], queue: {kind: policer, size: [100ms, 500ms]}, cross: [{kind: cbr, rate: [1Mbps, 2Mbps]}]}
cameras:
  - {name: cam, count: 8, path: [up], frame_spread: 20%}
viewers:
  - {name: cbr, count: 14, path: [cbr], watch: {cameras: cam}}
  - {name: cbrfat, count: 14, path: [cbrfat], watch: {cameras: cam}}
  - {name: onoff, count: 14, path: [onoff], watch: {cameras: cam}}
  - {name: onofffast, count: 14, path: [onofffast], watch: {cameras: cam}}
  - {name: onoffbig, count: 14, path: [onoffbig], watch: {cameras: cam}}
  - {name: onoffcodel, count: 14, path: [onoffcodel], watch: {cameras: cam}}
  - {name: fqcbr, count: 14, path: [fqcbr], watch: {cameras: cam}}
  - {name: polcbr, count: 14, path: [polcbr], watch: {cameras: cam}}
