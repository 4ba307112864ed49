# Newcomers to links that content viewers on the top layer have all but filled.
name: newcomers
seed: 1
duration: 130s
relays: 2
links:
  up: {capacity: 10Mbps, delay: 20ms}
  one: {shared: true, capacity: 4.7Mbps, delay: 15ms, queue: {kind: droptail, size: 200ms}}
  two: {shared: true, capacity: 8.9Mbps, delay: 15ms, queue: {kind: droptail, size: 100ms}}
cameras:
  - {name: cam, count: 4, path: [up]}
viewers:
  - {name: first, count: 1, path: [one], watch: {cameras: cam}}
  - {name: second, count: 1, path: [one], watch: {cameras: cam}, join: {at: 40s, over: 5s}}
  - {name: pair, count: 2, path: [two], watch: {cameras: cam}}
  - {name: third, count: 1, path: [two], watch: {cameras: cam}, join: {at: 40s, over: 5s}}
