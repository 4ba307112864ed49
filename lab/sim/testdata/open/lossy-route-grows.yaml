# The route grows by small steps on a link that loses packets. Its delay then passes for a queue that overflows.
seed: 1
duration: 80s
relays: 1
links:
  up: {capacity: 200Mbps, delay: 10ms}
  v:
    capacity: 6Mbps
    delay: 10ms
    loss: {rate: 1%}
    routes: [{at: 15s, delay: 30ms}, {at: 17s, delay: 50ms}, {at: 19s, delay: 70ms}, {at: 21s, delay: 90ms}]
    steps: [{at: 12s, capacity: 500kbps}, {at: 30s, capacity: 6Mbps}]
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: v, count: 3, path: [v], watch: {cameras: cam}}
