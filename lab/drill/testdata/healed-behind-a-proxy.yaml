# Far viewers on WebSockets leave a relay that cannot hear them, and then the cut heals. Behind a proxy, as every relay is
# in a drill, the video that it wrote into the cut is still waiting to cross their links.
name: healed-behind-a-proxy
seed: 101
duration: 75s
relays: 4
backbone: {delay: 4ms}
links:
  up: {capacity: 12Mbps, delay: [10ms, 25ms]}
  mid: {capacity: [1.8Mbps, 3.5Mbps], delay: [10ms, 45ms], jitter: 2ms}
  far: {capacity: 3Mbps, delay: [90ms, 120ms]}
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: mid, carrier: websocket, count: 8, path: [mid], watch: {cameras: cam}}
  - {name: far, carrier: websocket, count: 8, path: [far], watch: {cameras: cam}}
faults:
  - {at: 35s, do: isolate, relay: busiest, from: viewers, direction: inbound, for: 6s}
  - {at: 55s, do: isolate, relay: busiest, from: viewers, direction: inbound, for: 3s}
