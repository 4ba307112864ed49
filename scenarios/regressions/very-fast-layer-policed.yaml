# Behind a policer of about what a layer of 60 Mbps needs, a probe that was cut short must not put a viewer on that layer to stay.
seed: 7
duration: 45s
relays: 3
links:
  up: {capacity: 200Mbps, delay: 10ms}
  home: {capacity: [40Mbps, 90Mbps], delay: [10ms, 40ms], queue: {kind: policer, size: [100ms, 500ms]}}
cameras:
  - {name: cam, path: [up], layers: [500kbps, 2Mbps, 60Mbps], declares_layers: true}
viewers:
  - {name: home, count: 4, path: [home], watch: {cameras: cam}}
