# Viewers arrive at a relay that is held up too often for any long probe. They must still find their layers.
name: join-during-frequent-stalls
seed: 1
duration: 60s
relays: 1
links:
  up: {capacity: 10Mbps, delay: 20ms}
  home: {capacity: [1Mbps, 12Mbps], delay: [5ms, 35ms]}
cameras:
  - {name: cam, count: 3, path: [up]}
viewers:
  - {name: home, count: 16, path: [home], watch: {cameras: cam}, join: {at: 0s, over: 8s}}
faults:
  - {at: 1s, do: stall, relay: 0, for: 58s, each: 60ms, every: 300ms}
