# The camera's relay is cut from the cluster. Those that it fed through others, and newcomers, must find their
# way to it.
name: cut-off-with-room
seed: 1
duration: 24s
relays: 4
relay_capacity: 24
backbone: {delay: 5ms}
links:
  up: {capacity: 4Mbps, delay: 25ms}
  home: {capacity: [400kbps, 3Mbps], delay: [5ms, 50ms]}
cameras:
  - {name: cam, count: 1, path: [up], layers: [200kbps, 500kbps, 1200kbps]}
viewers:
  - {name: home, count: 20, path: [home], watch: {cameras: cam}, join: {at: 0s, over: 20s}}
faults:
  - {at: 12s, do: isolate, relay: "camera:cam-0", from: cluster}
