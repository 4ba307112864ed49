# Links of their own come and go, so that every climb fails, and then stay wide. The viewers must not be kept waiting for that.
name: wide-after-failed-climbs
duration: 170s
relays: 2
links:
  up: {capacity: 15Mbps, delay: 15ms}
  queue: {capacity: 6Mbps, delay: [10ms, 60ms], queue: {kind: droptail, size: [100ms, 400ms]}, steps: &flaps [{at: 15s, capacity: 700kbps}, {at: 25s, capacity: 6Mbps}, {at: 45s, capacity: 700kbps}, {at: 55s, capacity: 6Mbps}, {at: 80s, capacity: 700kbps}, {at: 100s, capacity: 6Mbps}]}
  policer: {capacity: 6Mbps, delay: [10ms, 60ms], queue: {kind: policer, size: 200ms}, steps: *flaps}
  middling: {capacity: 6Mbps, delay: [10ms, 60ms], queue: {kind: droptail, size: [100ms, 400ms]}, steps: [{at: 15s, capacity: 700kbps}, {at: 25s, capacity: 6Mbps}, {at: 45s, capacity: 700kbps}, {at: 55s, capacity: 6Mbps}, {at: 80s, capacity: 700kbps}, {at: 100s, capacity: 1800kbps}]}
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: queue, count: 2, path: [queue], watch: {cameras: cam}}
  - {name: policer, count: 2, path: [policer], watch: {cameras: cam}}
  - {name: middling, count: 2, path: [middling], watch: {cameras: cam}}
