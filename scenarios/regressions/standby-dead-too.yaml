# With the bus down, a camera's relay and another die together.
name: standby-dead-too
seed: 1
duration: 24s
relays: 4
relay_capacity: 600
backbone: {delay: 5ms}
links:
  up: {capacity: 4Mbps, delay: 25ms}
  home: {capacity: [400kbps, 3Mbps], delay: [5ms, 50ms]}
cameras:
  - {name: cam, count: 1, path: [up], layers: [200kbps, 500kbps, 1200kbps]}
viewers:
  - {name: home, count: 20, path: [home], watch: {cameras: cam}, join: {at: 0s, over: 4s}}
faults:
  - {at: 6s, do: control_down}
  - {at: 12s, do: kill, relay: "camera:cam-0"}
  - {at: 12s, do: kill, relay: random}
