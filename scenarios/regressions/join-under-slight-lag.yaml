# A relay reads every report only just late enough to notice. Viewers must still find their layers, alone or in an office.
name: join-under-slight-lag
seed: 1
duration: 45s
relays: 1
links:
  up: {capacity: 10Mbps, delay: 10ms}
  home: {capacity: [6Mbps, 20Mbps], delay: [5ms, 35ms]}
  office: {shared: true, capacity: 200Mbps, delay: 10ms, queue: {kind: droptail, size: 100ms}}
cameras:
  - {name: cam, count: 3, path: [up]}
viewers:
  - {name: home, count: 6, path: [home], watch: {cameras: cam}, join: {at: 0s, over: 5s}}
  - {name: office, count: 6, path: [office], watch: {cameras: cam}, join: {at: 0s, over: 5s}}
faults:
  - {at: 1s, do: slow_feedback, relay: 0, for: 43s, lag: 30ms}
