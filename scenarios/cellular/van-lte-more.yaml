# Four Mahimahi LTE traces that field-vans does not use, two of them recorded as uplinks.
name: van-lte-more
duration: 300s
relays: 3
links:
  up: {capacity: 10Mbps, delay: 20ms}
  tmobile: {trace: ../../traces/TMobile-LTE-driving.down, delay: 25ms, queue: {kind: droptail, size: 500ms}}
  verizon: {trace: ../../traces/Verizon-LTE-driving.down, delay: 25ms, queue: {kind: droptail, size: 500ms}}
  verizon-up: {trace: ../../traces/Verizon-LTE-driving.up, delay: 25ms, queue: {kind: droptail, size: 500ms}}
  short-up: {trace: ../../traces/Verizon-LTE-short.up, delay: 25ms, queue: {kind: droptail, size: 500ms}}
cameras:
  - {name: cam, count: 10, path: [up]}
viewers:
  - {name: tmobile, count: 15, path: [tmobile], watch: {cameras: cam}}
  - {name: verizon, count: 15, path: [verizon], watch: {cameras: cam}}
  - {name: verizon-up, count: 15, path: [verizon-up], watch: {cameras: cam}}
  - {name: short-up, count: 15, path: [short-up], watch: {cameras: cam}}
