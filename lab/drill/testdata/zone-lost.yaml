# Each of three zones is lost in turn: killed, paused and cut off.
duration: 26s
zones:
  - {name: eu/a, relays: 2}
  - {name: eu/b, relays: 2}
  - {name: eu/c, relays: 2}
links:
  line: {capacity: 4Mbps, delay: [5ms, 20ms]}
cameras:
  - {name: cam, count: 9, path: [line], layers: [100kbps]}
viewers:
  - {name: home, count: 18, path: [line], watch: {cameras: cam}, join: {at: 500ms, over: 1s}}
faults:
  - {at: 6s, do: kill, zone: eu/a, for: 3s}
  - {at: 14s, do: pause, zone: eu/b, for: 4s}
  - {at: 22s, do: isolate, zone: eu/c}
