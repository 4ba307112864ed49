# Far viewers on WebSockets. A standby's connection has carried only Pongs, so its congestion window is too small for their video.
name: cold-tcp-standby
seed: 101
duration: 95s
relays: 4
backbone: {delay: 4ms}
links:
  up: {capacity: 12Mbps, delay: [10ms, 25ms]}
  far: {capacity: 3Mbps, delay: [90ms, 120ms]}
  wide: {capacity: 8Mbps, delay: [50ms, 100ms]}
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: far, carrier: websocket, count: 4, path: [far], watch: {cameras: cam}}
  - {name: wide, carrier: websocket, count: 2, path: [wide], watch: {cameras: cam}}
faults:
  - {at: 35s, do: kill, relay: busiest, for: 6s}
  - {at: 50s, do: pause, relay: busiest, for: 6s}
  - {at: 65s, do: isolate, relay: busiest, from: viewers, direction: inbound, for: 6s}
  - {at: 80s, do: drain, relay: busiest, for: 8s}
