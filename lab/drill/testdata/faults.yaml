# A kill, a pause and a cut, small enough for two cores under the race detector.
name: faults
duration: 24s
relays: 3
links:
  up: {capacity: 4Mbps, delay: 10ms}
  home: {capacity: 2Mbps, delay: [10ms, 30ms]}
cameras:
  - {name: cam, count: 2, path: [up], layers: [300kbps], clock: {offset: [-3s, 3s]}}
viewers:
  - {name: home, count: 4, path: [home], watch: {cameras: cam}, join: {at: 1s, over: 1s}}
faults:
  - {at: 6s, do: kill, relay: busiest, for: 2s}
  - {at: 12s, do: pause, relay: busiest, for: 3500ms}
  - {at: 18s, do: isolate, relay: busiest, from: all}
