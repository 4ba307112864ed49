# A crowd grows by half in 10 s while NATS is away. Each relay made room by itself, so they took no turns.
seed: 2
duration: 60s
relays: 3
links:
  mast: {capacity: 20Mbps, delay: 10ms}
  office: {shared: true, capacity: 10Mbps, delay: 15ms, queue: {kind: droptail, size: 100ms}}
cameras:
  - {name: drone, count: 2, path: [mast], layers: [150kbps, 500kbps], declares_layers: true}
viewers:
  - {name: crew, count: 20, path: [office], watch: {cameras: drone}}
  - {name: late, count: 10, path: [office], watch: {cameras: drone}, join: {at: 45s, over: 10s}}
faults:
  - {at: 35s, do: control_down}
