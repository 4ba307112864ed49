# Cameras on recorded LTE uplinks, watched from desks.
name: drone-lte
duration: 300s
relays: 3
links:
  desk: {capacity: 30Mbps, delay: 15ms}
  att16: {trace: ../../traces/ATT-LTE-driving-2016.up, delay: 25ms, queue: {kind: droptail, size: 500ms}}
  att: {trace: ../../traces/ATT-LTE-driving.up, delay: 25ms, queue: {kind: droptail, size: 500ms}}
  tmobile: {trace: ../../traces/TMobile-LTE-short.up, delay: 25ms, queue: {kind: droptail, size: 500ms}}
  verizon: {trace: ../../traces/Verizon-LTE-short.up, delay: 25ms, queue: {kind: droptail, size: 500ms}}
  verizon-drive: {trace: ../../traces/Verizon-LTE-driving.up, delay: 25ms, queue: {kind: droptail, size: 500ms}}
cameras:
  - {name: cam-att16, count: 6, path: [att16], declares_layers: true}
  - {name: cam-att, count: 6, path: [att], declares_layers: true}
  - {name: cam-tmobile, count: 6, path: [tmobile], declares_layers: true}
  - {name: cam-verizon, count: 6, path: [verizon], declares_layers: true}
  - {name: cam-verizon-drive, count: 6, path: [verizon-drive], declares_layers: true}
viewers:
  - {name: att16, count: 12, path: [desk], watch: {cameras: cam-att16}}
  - {name: att, count: 12, path: [desk], watch: {cameras: cam-att}}
  - {name: tmobile, count: 12, path: [desk], watch: {cameras: cam-tmobile}}
  - {name: verizon, count: 12, path: [desk], watch: {cameras: cam-verizon}}
  - {name: verizon-drive, count: 12, path: [desk], watch: {cameras: cam-verizon-drive}}
