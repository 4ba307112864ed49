# The route grows by 20 ms four times during a dip. No step is large enough to be written off by itself.
seed: 1
duration: 80s
relays: 1
links:
  up: {capacity: 200Mbps, delay: 10ms}
  v:
    capacity: 6Mbps
    delay: 10ms
    routes: [{at: 15s, delay: 30ms}, {at: 17s, delay: 50ms}, {at: 19s, delay: 70ms}, {at: 21s, delay: 90ms}]
    steps: [{at: 12s, capacity: 500kbps}, {at: 30s, capacity: 6Mbps}]
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: v, count: 3, path: [v], watch: {cameras: cam}}
