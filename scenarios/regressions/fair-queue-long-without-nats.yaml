# Behind a fair queue, leftovers are given back after a minute without NATS. Nobody freezes for that, and all climb when the uplink is doubled.
name: fair-queue-long-without-nats
duration: 180s
relays: 4
links:
  mast: {capacity: 20Mbps, delay: 10ms}
  office: {shared: true, capacity: 21Mbps, delay: 15ms, queue: {kind: fq_codel, size: 100ms}, steps: [{at: 130s, capacity: 42Mbps}]}
cameras:
  - {name: drone, count: 6, path: [mast], declares_layers: true}
viewers:
  - {name: crew, count: 24, path: [office], watch: {cameras: drone}}
faults:
  - {at: 40s, do: control_down}
