# Viewers leave a relay that cannot hear them, and get its camera through another. Then it is cut from the
# cluster too, and the camera must follow them.
name: cut-off-twice
seed: 1
duration: 24s
relays: 4
relay_capacity: 600
backbone: {delay: 5ms}
links:
  up: {capacity: 4Mbps, delay: 25ms}
  home: {capacity: [400kbps, 3Mbps], delay: [5ms, 50ms]}
cameras:
  - {name: cam, count: 1, path: [up], layers: [200kbps, 500kbps, 1200kbps]}
viewers:
  - {name: home, count: 20, path: [home], watch: {cameras: cam}, join: {at: 0s, over: 4s}}
faults:
  - {at: 8s, do: isolate, relay: "camera:cam-0", from: viewers}
  - {at: 14s, do: isolate, relay: "camera:cam-0", from: cluster}
