# The camera's side: uplinks that are tight, noisy, policed or shrinking, and encoders of every shape.
name: hard-uplinks
seed: 11
duration: 200s
relays: 1
links:
  tight: {capacity: [5.6Mbps, 6Mbps], delay: [10ms, 40ms]}
  two-layers: {capacity: [1.7Mbps, 4.5Mbps], delay: [10ms, 40ms]}
  base-only: {capacity: [400kbps, 1.4Mbps], delay: [10ms, 40ms]}
  lossy: {capacity: 8Mbps, delay: [10ms, 40ms], loss: {rate: 2%}, reverse: {loss: {rate: 1%}}}
  radio: {capacity: 8Mbps, delay: 30ms, jitter: 10ms, batch: 10ms, loss: {rate: 0.5%, burst: 3}, reorder: 0.2%, duplicate: 0.1%}
  policed: {capacity: [2Mbps, 7Mbps], delay: 20ms, queue: {kind: policer, size: [150ms, 500ms]}}
  shallow: {capacity: [2Mbps, 7Mbps], delay: 20ms, queue: {kind: droptail, size: 40ms}}
  codel: {capacity: [2Mbps, 7Mbps], delay: 20ms, queue: {kind: codel}}
  busy: {capacity: [4Mbps, 10Mbps], delay: 20ms, cross: [{kind: cbr, rate: 2Mbps}]}
  backup: {capacity: [12Mbps, 20Mbps], delay: 20ms, queue: {size: 100ms}, cross: [{kind: tcp, flows: 1, from: 50s, until: 130s}]}
  cliff: {capacity: 8Mbps, delay: 30ms, queue: {size: [100ms, 1s]}, steps: [{at: [50s, 60s], capacity: 500kbps}, {at: [110s, 120s], capacity: 8Mbps}]}
  tunnel: {capacity: 8Mbps, delay: 30ms, outages: [{at: [40s, 50s], for: 300ms}, {at: [90s, 100s], for: 2s}, {at: [130s, 140s], for: 15s}]}
  mast: {shared: true, capacity: 24Mbps, delay: 20ms}
  ample: {capacity: 30Mbps, delay: 20ms, loss: {rate: 0.1%}}
  fibre: {capacity: 50Mbps, delay: [5ms, 40ms]}
cameras:
  - {name: tight, count: 3, path: [tight], keyframe_ratio: 5, keyframe_every: 1s, frame_spread: 25%}
  - {name: two-layers, count: 3, path: [two-layers]}
  - {name: base-only, count: 3, path: [base-only]}
  - {name: lossy, count: 3, path: [lossy]}
  - {name: radio, count: 3, path: [radio]}
  - {name: policed, count: 3, path: [policed]}
  - {name: shallow, count: 3, path: [shallow]}
  - {name: codel, count: 3, path: [codel]}
  - {name: busy, count: 3, path: [busy]}
  - {name: backup, count: 3, path: [backup]}
  - {name: cliff, count: 3, path: [cliff]}
  - {name: tunnel, count: 3, path: [tunnel]}
  - {name: mast, count: 4, path: [mast]}
  - {name: slow, count: 2, path: [ample], fps: 10, keyframe_ratio: 2, encode_delay: 80ms}
  - {name: fast, count: 2, path: [ample], fps: 60, keyframe_ratio: 12, layers: [500kbps, 8Mbps], clock: {offset: [-60s, 60s], drift_ppm: 200}}
  - {name: stubborn, count: 2, path: [ample], keyframes_on_request: false, keyframe_every: 1s, layers: [2Mbps], clock: {drift_ppm: -200}}
viewers:
  - {name: tight, count: 4, path: [fibre], watch: {cameras: tight}}
  - {name: two-layers, count: 4, path: [fibre], watch: {cameras: two-layers}}
  - {name: base-only, count: 4, path: [fibre], watch: {cameras: base-only}}
  - {name: lossy, count: 4, path: [fibre], watch: {cameras: lossy}}
  - {name: radio, count: 4, path: [fibre], watch: {cameras: radio}}
  - {name: policed, count: 4, path: [fibre], watch: {cameras: policed}}
  - {name: shallow, count: 4, path: [fibre], watch: {cameras: shallow}}
  - {name: codel, count: 4, path: [fibre], watch: {cameras: codel}}
  - {name: busy, count: 4, path: [fibre], watch: {cameras: busy}}
  - {name: backup, count: 4, path: [fibre], watch: {cameras: backup}}
  - {name: cliff, count: 4, path: [fibre], watch: {cameras: cliff}}
  - {name: tunnel, count: 4, path: [fibre], watch: {cameras: tunnel}}
  - {name: mast, count: 4, path: [fibre], watch: {cameras: mast}}
  - {name: slow, count: 4, path: [fibre], watch: {cameras: slow}}
  - {name: fast, count: 4, path: [fibre], watch: {cameras: fast}}
  - {name: stubborn, count: 4, path: [fibre], watch: {cameras: stubborn}}
