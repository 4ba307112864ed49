# A zone dies, and the relays that take its viewers in lose their cores for a while, as on hosts that are shared.
duration: 40s
relay_capacity: 12
zones:
  - {name: eu/a, relays: 1}
  - {name: eu/b, relays: 1}
  - {name: eu/c, relays: 1}
links:
  up: {capacity: 20Mbps, delay: 15ms}
  home: {capacity: [2Mbps, 8Mbps], delay: [5ms, 35ms]}
cameras:
  - {name: cam, in: eu, count: 6, path: [up]}
viewers:
  - {name: all, in: eu, count: 21, path: [home], watch: {cameras: cam}}
faults:
  - {at: 20s, do: kill, zone: eu/a}
  - {at: 20.5s, do: stall, zone: eu/b, for: 4s, each: 120ms, every: 150ms}
  - {at: 20.5s, do: stall, zone: eu/c, for: 4s, each: 120ms, every: 170ms}
