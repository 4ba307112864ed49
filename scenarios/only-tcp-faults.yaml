# Viewers on WebSockets, beside some on UDP, through each kind of fault that takes a relay from them.
name: only-tcp-faults
seed: 1
duration: 130s
relays: 4
backbone: {delay: 3ms}
links:
  up: {capacity: 6.5Mbps, delay: [10ms, 30ms]}
  hotel: {capacity: [600kbps, 8Mbps], delay: [10ms, 50ms], jitter: 2ms}
  lossy: {capacity: 5Mbps, delay: 15ms, loss: {rate: 0.5%}}
cameras:
  - {name: cam, count: 2, path: [up]}
viewers:
  - {name: hotel, carrier: websocket, count: 10, path: [hotel], watch: {cameras: cam}}
  - {name: lossy, carrier: websocket, count: 3, path: [lossy], watch: {cameras: cam}}
  - {name: udp, count: 3, path: [hotel], watch: {cameras: cam}}
faults:
  - {at: 20s, do: kill, relay: busiest, for: 5s}
  - {at: 35s, do: pause, relay: busiest, for: 6s}
  - {at: 50s, do: isolate, relay: busiest, from: viewers, for: 5s}
  - {at: 65s, do: isolate, relay: busiest, from: all, for: 5s}
  - {at: 80s, do: isolate, relay: busiest, from: viewers, direction: inbound, for: 5s}
  - {at: 95s, do: isolate, relay: busiest, from: viewers, direction: outbound, for: 5s}
  - {at: 115s, do: drain, relay: busiest}
