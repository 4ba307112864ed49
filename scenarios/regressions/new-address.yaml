# A new address takes two round trips to prove. What was lost meanwhile is then too old, so a keyframe must be waiting.
name: new-address
duration: 100s
relays: 1
links:
  up: {capacity: 6Mbps, delay: 20ms}
  home: {capacity: 3Mbps, delay: 45ms}
cameras:
  - {name: cam, path: [up], layers: [200kbps, 500kbps], keyframe_every: 200s}
viewers:
  - {name: home, path: [home], watch: {cameras: cam}, rebind_every: 25s}
