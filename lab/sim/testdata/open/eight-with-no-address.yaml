# Eight viewers with no address in common share a policer that has room for the top layer of a few. Some change layer too often.
seed: 101
duration: 200s
relays: 2
links:
  up: {capacity: 20Mbps, delay: 15ms}
  campus: {shared: true, nat: false, capacity: 22000kbps, delay: 8ms, queue: {kind: policer, size: 200ms}}
cameras:
  - {name: cam, count: 3, path: [up]}
viewers:
  - {name: v, count: 8, path: [campus], watch: {cameras: cam}, join: {at: 0s, over: 10s}}
