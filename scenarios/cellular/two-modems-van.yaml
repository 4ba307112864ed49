# Vans with two modems.
name: two-modems-van
duration: 300s
relays: 3
links:
  up: {capacity: 10Mbps, delay: 20ms}
  verizon: {trace: ../../traces/Verizon-LTE-driving.down, delay: 25ms, queue: {kind: droptail, size: 500ms}}
  att: {trace: ../../traces/ATT-LTE-driving.down, delay: 25ms, queue: {kind: droptail, size: 500ms}}
cameras:
  - {name: cam, count: 4, path: [up]}
viewers:
  - {name: two-lte, count: 16, paths: [[verizon], [att]], watch: {cameras: cam}}
