# A relay is drained while NATS is away. Some 15 s later, too many of a crowd behind a fair queue change layer at once.
seed: 8
duration: 80s
relays: 3
links:
  mast: {capacity: 20Mbps, delay: 10ms}
  office: {shared: true, capacity: 10Mbps, delay: 15ms, queue: {kind: fq_codel, size: 100ms}}
cameras:
  - {name: drone, count: 2, path: [mast], layers: [150kbps, 500kbps], declares_layers: true}
viewers:
  - {name: crew, count: 20, path: [office], watch: {cameras: drone}}
faults:
  - {at: 50s, do: control_down}
  - {at: 58s, do: drain, relay: busiest}
