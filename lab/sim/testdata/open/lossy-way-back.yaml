# After a dip, viewers whose way back loses two reports in five must find their layer again.
seed: 2
duration: 80s
relays: 1
links:
  v: {capacity: 2500kbps, delay: 30ms, jitter: 4ms, reverse: {loss: {rate: 40%}}, queue: {size: 150ms}, steps: [{at: 15s, capacity: 200kbps}, {at: 15.8s, capacity: 2500kbps}]}
cameras: [{name: cam}]
viewers:
  - {name: v, count: 12, path: [v], watch: {cameras: cam}}
