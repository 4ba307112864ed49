# A still camera has sent nothing that earns the deeper burst of padding, so probes for the rate that it declares are cut short.
seed: 1
duration: 36s
relays: 1
links:
  up: {capacity: 200Mbps, delay: 10ms}
  home: {capacity: 200Mbps, delay: 15ms}
cameras:
  - {name: cam, path: [up], layers: [500kbps, 2Mbps, 25Mbps], declares_layers: true, still: [{at: 0s, for: 1h}]}
viewers:
  - {name: home, path: [home], watch: {cameras: cam}}
