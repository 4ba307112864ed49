# All but one of an office fail over, many to a relay that had none of them. It took them for strangers to their address, and they overfilled the link.
name: crowd-moves-to-a-new-relay
seed: 8
duration: 80s
relays: 3
links:
  mast: {capacity: 20Mbps, delay: 10ms}
  office: {shared: true, capacity: 22Mbps, delay: 15ms, queue: {kind: droptail, size: 100ms}}
cameras:
  - {name: drone, count: 6, path: [mast], declares_layers: true}
viewers:
  - {name: crew, count: 24, path: [office], watch: {cameras: drone}}
faults:
  - {at: 40s, do: kill, relay: busiest}
