# A draining relay sent its camera to a standby that had just restarted, and held no frame for it to go on from.
name: heir-restarts
seed: 34
duration: 44s
relays: 4
links:
  up: {capacity: 6Mbps, delay: [5ms, 30ms]}
  home: {capacity: 2Mbps, delay: [5ms, 30ms]}
cameras:
  - {name: cam, count: 8, path: [up], layers: [200kbps, 500kbps]}
viewers:
  - {name: home, count: 16, path: [home], watch: {cameras: cam}}
faults:
  - {at: 10s, do: drain, relay: 0, for: 0.1s}   # after these, a camera is slow to trust any other standby
  - {at: 14s, do: drain, relay: 1, for: 0.1s}
  - {at: 18s, do: drain, relay: 2, for: 0.1s}
  - {at: 22s, do: drain, relay: 3, for: 0.1s}
  - {at: 35s, do: drain, relay: busiest}
  - {at: 35.15s, do: kill, relay: random, for: 3s}
