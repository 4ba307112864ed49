# The probe for a layer of 25 Mbps must fit under the ceiling on padding, also on a relay that has yet to pull that layer.
name: fast-top-layer
seed: 1
duration: 42s
relays: 3
relay_capacity: 2
links:
  up: {capacity: 100Mbps, delay: 10ms}
  home: {capacity: [60Mbps, 200Mbps], delay: 15ms}
cameras:
  - {name: cam, path: [up], layers: [500kbps, 2Mbps, 25Mbps], declares_layers: true}
viewers:
  - {name: home, count: 3, path: [home], watch: {cameras: cam}}
