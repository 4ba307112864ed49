# Agents on recorded LTE uplinks, watched from desks.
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
  - {name: cam-att16, count: 6, path: [att16], adapts_rate: true}
  - {name: cam-att, count: 6, path: [att], adapts_rate: true}
  - {name: cam-tmobile, count: 6, path: [tmobile], adapts_rate: true}
  - {name: cam-verizon, count: 6, path: [verizon], adapts_rate: true}
  - {name: cam-verizon-drive, count: 6, path: [verizon-drive], adapts_rate: true}
viewers:
  - {name: att16, count: 12, path: [desk], watch: {cameras: cam-att16}}
  - {name: att, count: 12, path: [desk], watch: {cameras: cam-att}}
  - {name: tmobile, count: 12, path: [desk], watch: {cameras: cam-tmobile}}
  - {name: verizon, count: 12, path: [desk], watch: {cameras: cam-verizon}}
  - {name: verizon-drive, count: 12, path: [desk], watch: {cameras: cam-verizon-drive}}
