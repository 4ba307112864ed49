# The agent's two ladders, through every kind of relay fault and with loss at either end.
# For detail the lower layers have every other picture. Motion is the lab's usual camera.
name: sharp-layers
seed: 1
duration: 150s
relays: 4
backbone: {delay: 3ms}
links:
  up: {capacity: 6.5Mbps, delay: [10ms, 40ms]}
  lossy-up: {capacity: 10Mbps, delay: [10ms, 30ms], loss: {rate: 1%}}
  home: {capacity: [500kbps, 8Mbps], delay: [10ms, 60ms], jitter: 2ms}
  lossy: {capacity: [600kbps, 8Mbps], delay: [10ms, 40ms], loss: {rate: 2%}}
cameras:
  - {name: detail, count: 3, path: [up], keep_every: [2, 2, 1], declares_layers: true}
  - {name: film, count: 2, path: [up], fps: 24, keep_every: [2, 2, 1], declares_layers: true}
  - {name: field, count: 2, path: [lossy-up], fps: 25, keep_every: [2, 2, 1], declares_layers: true}
  - {name: motion, path: [up], declares_layers: true}
viewers:
  - {name: home, count: 12, path: [home], watch: {cameras: detail}}
  - {name: browser, count: 4, path: [home], watch: {cameras: detail}, client: chromium}
  - {name: socket, count: 4, path: [home], watch: {cameras: detail}, carrier: websocket}
  - {name: lossy, count: 8, path: [lossy], watch: {cameras: detail}}
  - {name: film, count: 6, path: [home], watch: {cameras: film}}
  - {name: field, count: 6, path: [home], watch: {cameras: field}}
  - {name: motion, count: 4, path: [lossy], watch: {cameras: motion}}
faults:
  - {at: 45s, do: kill, relay: busiest, for: 8s}
  - {at: 60s, do: pause, relay: "camera:detail-0", for: 6s}
  - {at: 75s, do: pause, relay: busiest, for: 900ms}
  - {at: 90s, do: isolate, relay: "camera:film-0", from: all, for: 8s}
  - {at: 105s, do: kill, relay: "camera:field-0", for: 8s}
  - {at: 120s, do: stall, relay: busiest, for: 8s, each: 120ms, every: 1s}
  - {at: 138s, do: drain, relay: "camera:detail-1"}
