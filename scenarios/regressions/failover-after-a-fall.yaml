# A link falls from 6 Mbps to 400 kbps, and a second later its relay dies. The next must not start on what the link used to carry.
name: failover-after-a-fall
seed: 1
duration: 60s
relays: 4
links:
  up: {capacity: 12Mbps, delay: 30ms}
  van: {capacity: 6Mbps, delay: [10ms, 60ms], queue: {kind: droptail, size: [100ms, 600ms]}, steps: [{at: 39s, capacity: 400kbps}]}
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: v, count: 6, path: [van], watch: {cameras: cam}}
faults:
  - {at: 40s, do: kill, relay: busiest}
