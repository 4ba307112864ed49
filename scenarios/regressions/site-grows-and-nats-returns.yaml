# Ten join a site while NATS is away. Some 3 s after it was back, several dropped to the base layer together, and 8 s later climbed together.
seed: 6
duration: 150s
relays: 3
links:
  mast: {capacity: 20Mbps, delay: 10ms}
  office: {shared: true, capacity: 28Mbps, delay: 15ms, queue: {kind: droptail, size: 100ms}}
sites: [{name: office, capacity: 28Mbps}]
cameras:
  - {name: drone, count: 3, path: [mast], declares_layers: true}
viewers:
  - {name: crew, count: 6, path: [office], watch: {cameras: drone}}
  - {name: late, count: 10, path: [office], watch: {cameras: drone}, join: {at: 50s, over: 500ms}}
faults:
  - {at: 45s, do: control_down, for: 40s}
