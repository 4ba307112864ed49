# NATS goes, a site fails over twice, and its link is halved and restored. A viewer was still on the base layer a minute later.
seed: 3
duration: 275s
relays: 4
links:
  mast: {capacity: 20Mbps, delay: 10ms}
  office: {shared: true, capacity: 42Mbps, delay: 15ms, queue: {kind: droptail, size: 100ms}, steps: [{at: 155s, capacity: 21Mbps}, {at: 205s, capacity: 42Mbps}]}
sites: [{name: office, capacity: 42Mbps}]
cameras:
  - {name: drone, count: 6, path: [mast], declares_layers: true}
viewers:
  - {name: crew, count: 24, path: [office], watch: {cameras: drone}}
faults:
  - {at: 45s, do: control_down}
  - {at: 80s, do: kill, relay: "camera:drone-0", for: 3s}
  - {at: 118s, do: kill, relay: "camera:drone-0", for: 5s}
