# The relays that are left have just enough seats, and have promised them all. A viewer whose standby is full
# must be given a free one elsewhere.
name: last-seats
seed: 1
duration: 62s
relays: 4
relay_capacity: 20
backbone: {delay: 2ms}
links:
  up: {capacity: 4Mbps, delay: 15ms}
  home: {capacity: [1Mbps, 3Mbps], delay: [5ms, 55ms], loss: {rate: 2%}}
cameras:
  - {name: cam, count: 8, path: [up], layers: [200kbps, 500kbps]}
viewers:
  - {name: home, count: 58, path: [home], watch: {cameras: cam}, join: {at: 0s, over: 6s}}
faults:
  - {at: 10s, do: control_down, for: 50s}
  - {at: 12s, do: kill, relay: busiest, for: 3s}
  - {at: 22s, do: pause, relay: busiest, for: 5s}
  - {at: 32s, do: pause, relay: busiest, for: 5s}
  - {at: 42s, do: kill, relay: busiest, for: 5s}
  - {at: 52s, do: pause, relay: busiest, for: 5s}
