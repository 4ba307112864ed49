# A viewer's address changes as it is handed over. The new relay's first packets go to the old one, and only their repairs arrive.
name: drain-new-address
seed: 25
duration: 60s
relays: 3
links:
  up: {capacity: 10Mbps, delay: 10ms}
  home: {capacity: 3Mbps, delay: [10ms, 30ms]}
cameras:
  - {name: cam, count: 2, path: [up]}
viewers:
  - {name: home, count: 12, path: [home], watch: {cameras: cam}, rebind_every: 15s}
faults:
  - {at: 15s, do: drain, relay: busiest, for: 5s}
  - {at: 25s, do: drain, relay: busiest, for: 5s}
  - {at: 35s, do: drain, relay: busiest, for: 5s}
  - {at: 45s, do: drain, relay: busiest, for: 5s}
