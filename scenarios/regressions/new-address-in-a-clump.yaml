# A viewer's address changes in the middle of a clump of packets. The rest of it must be sent again too.
name: new-address-in-a-clump
seed: 16
duration: 60s
relays: 3
links:
  up: {capacity: 10Mbps, delay: 10ms}
  home: {capacity: 3Mbps, delay: [30ms, 45ms]}
cameras:
  - {name: cam, count: 2, path: [up]}
viewers:
  - {name: home, count: 12, path: [home], watch: {cameras: cam}, rebind_every: 15s}
faults:
  - {at: 15s, do: drain, relay: busiest, for: 5s}
  - {at: 25s, do: drain, relay: busiest, for: 5s}
  - {at: 35s, do: drain, relay: busiest, for: 5s}
  - {at: 45s, do: drain, relay: busiest, for: 5s}
