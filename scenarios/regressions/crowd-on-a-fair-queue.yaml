# With no fault at all, three of a crowd behind a fair queue changed layer in one second, some 40 s after they joined.
seed: 5
duration: 55s
relays: 3
links:
  mast: {capacity: 20Mbps, delay: 10ms}
  office: {shared: true, capacity: 10Mbps, delay: 15ms, queue: {kind: fq_codel, size: 100ms}}
cameras:
  - {name: drone, count: 2, path: [mast], layers: [150kbps, 500kbps], declares_layers: true}
viewers:
  - {name: crew, count: 20, path: [office], watch: {cameras: drone}}
