# Eight leave a site while NATS is away. Once it was back, those who stayed were a layer low for 7 to 18 s longer than they may be.
seed: 5
duration: 120s
relays: 3
links:
  mast: {capacity: 20Mbps, delay: 10ms}
  office: {shared: true, capacity: 24Mbps, delay: 15ms, queue: {kind: droptail, size: 100ms}}
sites: [{name: office, capacity: 24Mbps}]
cameras:
  - {name: drone, count: 6, path: [mast], declares_layers: true}
viewers:
  - {name: crew, count: 4, path: [office], watch: {cameras: drone}}
  - {name: late, count: 8, path: [office], watch: {cameras: drone}, leave: {at: 35s, over: 1s}}
faults:
  - {at: 20s, do: control_down, for: 40s}
