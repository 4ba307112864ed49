# A relay that serves half of an office is cut off. The others took their half for the whole, and overfilled the link.
name: crowd-beside-a-cut-off-relay
duration: 90s
relays: 3
links:
  mast: {capacity: 20Mbps, delay: 10ms}
  office: {shared: true, capacity: 22Mbps, delay: 15ms, queue: {kind: droptail, size: 100ms}}
cameras:
  - {name: drone, count: 6, path: [mast], declares_layers: true}
viewers:
  - {name: crew, count: 24, path: [office], watch: {cameras: drone}}
faults:
  - {at: 40s, do: isolate, from: cluster, relay: busiest, for: 20s}
