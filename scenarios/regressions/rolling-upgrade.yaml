# Three drains in a row with the bus down, of a camera that has spilled: nobody may freeze.
name: rolling-upgrade
seed: 1
duration: 24s
relays: 4
relay_capacity: 24
backbone: {delay: 5ms}
links:
  up: {capacity: 4Mbps, delay: 25ms}
  home: {capacity: [400kbps, 3Mbps], delay: [5ms, 50ms]}
cameras:
  - {name: cam, count: 1, path: [up], layers: [200kbps, 500kbps, 1200kbps]}
viewers:
  - {name: home, count: 20, path: [home], watch: {cameras: cam}, join: {at: 0s, over: 3s}}
faults:
  - {at: 5s, do: control_down}
  - {at: 6s, do: drain, relay: "camera:cam-0", for: 5s}
  - {at: 12s, do: drain, relay: "camera:cam-0", for: 5s}
  - {at: 18s, do: drain, relay: busiest}
