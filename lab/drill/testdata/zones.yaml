# Two regions of one zone each. One is split off with its clients, and later dies.
duration: 15s
zones:
  - {name: eu/a, relays: 1}
  - {name: us/a, relays: 2}
distances:
  - {between: [eu, us], delay: 30ms}
cameras:
  - {name: cam, in: eu, count: 2, layers: [300kbps]}
viewers:
  - {name: near, in: eu, count: 2, watch: {cameras: cam}, join: {at: 500ms, over: 200ms}}
  - {name: far, in: us, count: 2, watch: {cameras: cam}, join: {at: 500ms, over: 200ms}}
faults:
  - {at: 4s, do: split, zone: us, for: 2s}
  - {at: 10s, do: kill, zone: us}
