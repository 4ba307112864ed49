# Four viewers with no address in common share a policer, whose rate is more than doubled. Some climb after more than 30 s.
seed: 2
duration: 200s
relays: 2
links:
  up: {capacity: 20Mbps, delay: 15ms}
  campus: {shared: true, nat: false, capacity: 4Mbps, delay: 8ms, queue: {kind: policer, size: 200ms}, steps: [{at: 130s, capacity: 9Mbps}]}
cameras:
  - {name: cam, count: 3, path: [up]}
viewers:
  - {name: v, count: 4, path: [campus], watch: {cameras: cam}, join: {at: 0s, over: 10s}}
