# van-lte with jitter, batching and loss added: a guard against estimators that need clean timing.
name: van-lte-noisy
duration: 300s
relays: 3
links:
  up: {capacity: 10Mbps, delay: 20ms}
  att16: {trace: ../../traces/ATT-LTE-driving-2016.down, delay: 25ms, queue: {kind: droptail, size: 500ms}, jitter: 4ms, batch: 4ms, loss: {rate: 0.3%}}
  att: {trace: ../../traces/ATT-LTE-driving.down, delay: 25ms, queue: {kind: droptail, size: 500ms}, jitter: 4ms, batch: 4ms, loss: {rate: 0.3%}}
  tmobile: {trace: ../../traces/TMobile-LTE-short.down, delay: 25ms, queue: {kind: droptail, size: 500ms}, jitter: 4ms, batch: 4ms, loss: {rate: 0.3%}}
  verizon: {trace: ../../traces/Verizon-LTE-short.down, delay: 25ms, queue: {kind: droptail, size: 500ms}, jitter: 4ms, batch: 4ms, loss: {rate: 0.3%}}
cameras:
  - {name: cam, count: 10, path: [up]}
viewers:
  - {name: att16, count: 15, path: [att16], watch: {cameras: cam}}
  - {name: att, count: 15, path: [att], watch: {cameras: cam}}
  - {name: tmobile, count: 15, path: [tmobile], watch: {cameras: cam}}
  - {name: verizon, count: 15, path: [verizon], watch: {cameras: cam}}
