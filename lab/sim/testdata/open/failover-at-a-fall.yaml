# A link falls from 6 Mbps to 400 kbps just as its relay dies. Nothing has shown the fall, so the next relay starts on the old layer.
# Its keyframe takes over a second to drain, and now and then a viewer 55 ms away is just too late. Seeds 1 to 20 hold.
seed: 54
duration: 60s
relays: 4
links:
  up: {capacity: 12Mbps, delay: 30ms}
  van: {capacity: 6Mbps, delay: [10ms, 60ms], queue: {kind: droptail, size: [100ms, 600ms]}, steps: [{at: 40s, capacity: 400kbps}]}
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: v, count: 6, path: [van], watch: {cameras: cam}}
faults:
  - {at: 40s, do: kill, relay: busiest}
