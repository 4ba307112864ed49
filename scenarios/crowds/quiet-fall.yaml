# Links with room for all on the top layer shrink, quietly, to just over 85%. Nobody has yet met a crowd.
name: quiet-fall
seed: 1
duration: 110s
relays: 3
links:
  up: {capacity: 10Mbps, delay: 20ms}
  office: {shared: true, capacity: 110Mbps, delay: 10ms, queue: {kind: droptail, size: 100ms}, steps: [{at: [40s, 45s], capacity: [76Mbps, 81Mbps]}]}
  campus: {shared: true, nat: false, capacity: 110Mbps, delay: 15ms, queue: {kind: droptail, size: 200ms}, steps: [{at: [40s, 45s], capacity: [76Mbps, 81Mbps]}]}
  wifi: {capacity: [20Mbps, 80Mbps], delay: 2ms, jitter: 2ms, batch: 5ms}
cameras:
  - {name: cam, count: 6, path: [up]}
viewers:
  - {name: office, count: 20, path: [office, wifi], watch: {cameras: cam, zipf: 1}}
  - {name: campus, count: 20, path: [campus], watch: {cameras: cam, zipf: 1}}
