# An uplink with a fair queue is doubled soon after NATS goes away. No ramp may look for that until the leftovers have been given back.
name: fair-queue-widens-without-nats
duration: 120s
relays: 4
links:
  mast: {capacity: 20Mbps, delay: 10ms}
  office: {shared: true, capacity: 21Mbps, delay: 15ms, queue: {kind: fq_codel, size: 100ms}, steps: [{at: 60s, capacity: 42Mbps}]}
cameras:
  - {name: drone, count: 6, path: [mast], declares_layers: true}
viewers:
  - {name: crew, count: 24, path: [office], watch: {cameras: drone}}
faults:
  - {at: 40s, do: control_down}
