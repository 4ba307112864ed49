# An office's uplink is halved just as a ramp fills it. The losses were put down to the ramp for a second, and some had no picture for over 2 s.
name: crowd-halved-in-a-ramp
duration: 50s
relays: 4
links:
  mast: {capacity: 20Mbps, delay: 10ms}
  office: {shared: true, capacity: 42Mbps, delay: 15ms, queue: {kind: droptail, size: 50ms}, steps: [{at: 41.9s, capacity: 21Mbps}]}
cameras:
  - {name: drone, count: 6, path: [mast], declares_layers: true}
viewers:
  - {name: crew, count: 24, path: [office], watch: {cameras: drone}}
