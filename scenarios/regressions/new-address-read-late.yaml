# Reports from a viewer's old address were read after its new one was proved, and taken for another move.
name: new-address-read-late
seed: 3
duration: 60s
relays: 1
links:
  up: {capacity: 6Mbps, delay: 15ms}
  home: {capacity: 3Mbps, delay: 30ms}
cameras:
  - {name: cam, path: [up], layers: [200kbps, 500kbps], keyframe_every: 200s}
viewers:
  - {name: home, path: [home], watch: {cameras: cam}, rebind_every: 15s}
faults:
  - {at: 31s, do: slow_feedback, relay: 0, for: 28s, lag: 250ms}
