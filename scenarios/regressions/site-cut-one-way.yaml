# A relay that could not hear its viewers went on counting them at their site, after they had moved. Others gave way to ghosts.
name: site-cut-one-way
seed: 1
duration: 80s
relays: 3
links:
  up: {capacity: 10Mbps, delay: 20ms}
  depot: {shared: true, capacity: 30Mbps, delay: 10ms, queue: {kind: droptail, size: 100ms}}
sites:
  - {name: depot, capacity: 30Mbps}
cameras:
  - {name: cam, count: 6, path: [up]}
viewers:
  - {name: depot, count: 14, path: [depot], watch: {cameras: cam}}
faults:
  - {at: 50s, do: isolate, relay: busiest, from: viewers, direction: inbound, for: 12s}
