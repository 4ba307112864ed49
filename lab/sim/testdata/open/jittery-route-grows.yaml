# The route grows by small steps on a link with jitter. Its delay is then not flat enough to be written off, and passes for a queue.
seed: 1
duration: 80s
relays: 1
links:
  up: {capacity: 200Mbps, delay: 10ms}
  v:
    capacity: 6Mbps
    delay: 10ms
    jitter: 4ms
    routes: [{at: 15s, delay: 30ms}, {at: 17s, delay: 50ms}, {at: 19s, delay: 70ms}, {at: 21s, delay: 90ms}]
    steps: [{at: 12s, capacity: 500kbps}, {at: 30s, capacity: 6Mbps}]
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: v, count: 3, path: [v], watch: {cameras: cam}}
