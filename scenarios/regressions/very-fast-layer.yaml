# The probe for a layer of 60 Mbps is larger and faster than the ceiling on padding allows. A viewer on an idle link must reach it all the same.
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
