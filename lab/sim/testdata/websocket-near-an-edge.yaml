# WebSockets whose links only just fit the top layer lose their relay.
seed: 1
duration: 35s
relays: 3
backbone: {delay: 3ms}
links:
  up: {capacity: 6.5Mbps, delay: 21ms}
  v: {capacity: 4346kbps, delay: 34ms, jitter: 2ms}
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: v, count: 4, path: [v], watch: {cameras: cam}, carrier: websocket}
faults:
  - {at: 20s, do: kill, relay: busiest, for: 5s}
