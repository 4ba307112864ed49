# An office's uplink is halved as a ramp begins. That ramp read far too high, so all who had just lost a layer climbed back, and froze again.
name: crowd-halved-before-a-ramp
duration: 50s
relays: 4
links:
  mast: {capacity: 20Mbps, delay: 10ms}
  office: {shared: true, capacity: 42Mbps, delay: 15ms, queue: {kind: droptail, size: 100ms}, steps: [{at: 39s, capacity: 21Mbps}]}
cameras:
  - {name: drone, count: 6, path: [mast], declares_layers: true}
viewers:
  - {name: crew, count: 24, path: [office], watch: {cameras: drone}}
faults:
  - {at: 32s, do: control_down}
