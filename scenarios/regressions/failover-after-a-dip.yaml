# A link is down to 200 kbps for 4 s, and its relay is cut off just after. Ten seconds later those who had stayed were still on the base layer.
seed: 1
duration: 60s
relays: 3
links:
  up: {capacity: 12Mbps, delay: 30ms}
  van: {capacity: 6Mbps, delay: [10ms, 60ms], steps: [{at: 30s, capacity: 200kbps}, {at: 34s, capacity: 6Mbps}]}
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: v, count: 6, path: [van], watch: {cameras: cam}}
faults:
  - {at: 36s, do: isolate, from: viewers, relay: busiest, for: 500ms}
