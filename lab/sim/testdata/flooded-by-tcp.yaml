# As standing-queues-by-tcp.yaml, behind a queue that a flood keeps full and level.
name: flooded-by-tcp
seed: 1
duration: 70s
relays: 1
links:
  up: {delay: 1ms}
  flooded: {capacity: 40Mbps, delay: [5ms, 60ms], jitter: [0ms, 4ms], queue: {size: [150ms, 350ms]}, cross: [{kind: cbr, rate: [40.5Mbps, 42Mbps]}]}
cameras:
  - {name: cam, count: 12, path: [up], layers: [300kbps, 1.2Mbps], encode_delay: [10ms, 260ms]}
viewers:
  - {name: flooded-by-tcp, count: 6, carrier: websocket, path: [flooded], watch: {cameras: cam}, join: {at: 25s, over: 15s}}
