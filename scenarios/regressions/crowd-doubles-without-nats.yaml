# An office's crowd doubles while NATS is away. Its viewers climbed together, overfilled the uplink, froze and fell, over and over.
name: crowd-doubles-without-nats
duration: 170s
relays: 4
links:
  mast: {capacity: 20Mbps, delay: 10ms}
  office: {shared: true, capacity: 42Mbps, delay: 15ms, queue: {kind: droptail, size: 100ms}}
cameras:
  - {name: drone, count: 6, path: [mast], declares_layers: true}
viewers:
  - {name: crew, count: 24, path: [office], watch: {cameras: drone}}
  - {name: late, count: 24, path: [office], watch: {cameras: drone}, join: {at: 60s, over: 10s}}
faults:
  - {at: 40s, do: control_down}
