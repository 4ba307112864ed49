# The link between the relays falls to twice the middle layer, and the camera's relay has no seat for those beyond it.
duration: 70s
relays: 3
relay_capacity: 2
backbone: {delay: 1ms, capacity: 20Mbps, steps: [{at: 25s, capacity: 2.5Mbps}], queue: {kind: droptail, size: 19ms}}
links:
  mast: {capacity: 20Mbps, delay: 10ms}
  van: {capacity: 6Mbps, delay: 10ms}
cameras:
  - {name: drone, path: [mast], declares_layers: true}
viewers:
  - {name: crew, count: 6, path: [van], watch: {cameras: drone}}
