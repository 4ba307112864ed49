# The camera's relay can hear the cluster but not be heard, and has no room for the viewers that it fed through
# others. The camera must move.
name: cut-off-and-full
seed: 1
duration: 24s
relays: 4
relay_capacity: 16
backbone: {delay: 5ms}
links:
  up: {capacity: 4Mbps, delay: 25ms}
  home: {capacity: [400kbps, 3Mbps], delay: [5ms, 50ms]}
cameras:
  - {name: cam, count: 1, path: [up], layers: [200kbps, 500kbps, 1200kbps]}
viewers:
  - {name: home, count: 20, path: [home], watch: {cameras: cam}, join: {at: 0s, over: 4s}}
faults:
  - {at: 12s, do: isolate, relay: "camera:cam-0", from: cluster, direction: outbound}
