# A relay whose two peers are down takes itself for cut off, and with no coordinator its cameras look for a refuge.
# When one peer wakes there is nothing left to flee from, and nobody may freeze.
name: peers-come-back
seed: 8
duration: 50s
relays: 3
links:
  near: {capacity: 5Mbps, delay: 20ms}
  up: {capacity: 12Mbps, delay: [1ms, 25ms]}
cameras:
  - {name: mast, count: 3}
  - {name: far, count: 3, path: [up]}
viewers:
  - {name: near, count: 9, path: [near], watch: {cameras: mast}, join: {at: 2s, over: 4s}}
  - {name: far, count: 9, path: [near], watch: {cameras: far}, join: {at: 2s, over: 4s}}
faults:
  - {at: 30s, do: control_down, for: 18s}
  - {at: 36s, do: pause, relay: busiest, for: 6s}
  - {at: 37500ms, do: kill, relay: busiest, for: 6s}
