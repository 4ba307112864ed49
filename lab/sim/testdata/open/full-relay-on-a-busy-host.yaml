# Every seat of a relay is taken by one camera's crowd, and its host takes its cores away for 80 ms in every 120.
duration: 60s
relays: 1
relay_capacity: 16
links:
  up: {capacity: 20Mbps, delay: 15ms}
  office: {shared: true, capacity: 100Mbps, delay: 15ms}
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: crowd, count: 16, path: [office], watch: {cameras: cam}}
faults:
  - {at: 2s, do: stall, relay: busiest, for: 55s, each: 80ms, every: 120ms}
