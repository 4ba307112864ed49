# The next relay was not told that a sounding had barred the top layer, and sent it until it had found the policer itself.
seed: 2
duration: 75s
relays: 2
links:
  up: {capacity: 20Mbps, delay: 15ms}
  v: {capacity: [3.8Mbps, 4.05Mbps], delay: [10ms, 40ms], queue: {kind: policer, size: [100ms, 300ms]}}
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: v, count: 5, path: [v], watch: {cameras: cam}, carrier: websocket}
faults:
  - {at: 50s, do: kill, relay: busiest}
