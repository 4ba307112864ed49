# As standing-queues.yaml, for viewers who come by TCP. Its window would hide a queue from a test that did not watch it.
name: standing-queues-by-tcp
seed: 1
duration: 70s
relays: 1
links:
  up: {delay: 1ms}
  cubic: {capacity: [2Mbps, 30Mbps], delay: [5ms, 60ms], queue: {size: [300ms, 500ms]}, cross: [{kind: tcp, flavour: cubic}]}
cameras:
  - {name: cam, count: 12, path: [up], layers: [300kbps, 1.2Mbps], encode_delay: [10ms, 160ms]}
viewers:
  - {name: cubic, count: 40, carrier: websocket, path: [cubic], watch: {cameras: cam}, join: {at: 25s, over: 15s}}
