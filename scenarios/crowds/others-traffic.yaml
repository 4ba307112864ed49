# Crowds that share their link with something other than video, and one whose relay is starved.
name: others-traffic
seed: 1
duration: 120s
relays: 3
links:
  up: {capacity: 10Mbps, delay: 20ms}
  steady: {shared: true, capacity: 24Mbps, delay: 15ms, queue: {kind: droptail, size: 100ms}, cross: [{kind: cbr, rate: 8Mbps}]}
  bursty: {shared: true, capacity: 20Mbps, delay: 15ms, queue: {kind: droptail, size: 200ms}, cross: [{kind: onoff, rate: 2Mbps, burst: 2s, idle: 6s}]}
  download: {shared: true, capacity: 16Mbps, delay: 10ms, queue: {kind: droptail, size: 100ms}, cross: [{kind: tcp, flows: 1, from: 40s}]}
  quiet: {shared: true, capacity: 20Mbps, delay: 15ms}
cameras:
  - {name: cam, count: 6, path: [up]}
viewers:
  - {name: steady, count: 8, path: [steady], watch: {cameras: cam, zipf: 1}}
  - {name: bursty, count: 8, path: [bursty], watch: {cameras: cam, zipf: 1}}
  - {name: download, count: 4, path: [download], watch: {cameras: cam, zipf: 1}}
  - {name: quiet, count: 10, path: [quiet], watch: {cameras: cam, zipf: 1}}
faults:
  - {at: 70s, do: stall, relay: busiest, for: 30s, each: 150ms, every: 1s}
