# A layer of 60 Mbps takes a larger or faster probe than the ceiling on padding allows, so a viewer on an idle link stays below it.
seed: 1
duration: 36s
relays: 1
links:
  up: {capacity: 200Mbps, delay: 10ms}
  home: {capacity: 200Mbps, delay: 15ms}
cameras:
  - {name: cam, path: [up], layers: [500kbps, 2Mbps, 60Mbps], declares_layers: true}
viewers:
  - {name: home, path: [home], watch: {cameras: cam}}
