# Links with little more than the base layer for each, which newcomers' probes alone can fill.
name: thin-crowds
seed: 1
duration: 120s
relays: 3
links:
  up: {capacity: 10Mbps, delay: 20ms}
  few: {shared: true, capacity: 3.6Mbps, delay: 15ms, queue: {kind: droptail, size: 400ms}}
  some: {shared: true, capacity: 8.5Mbps, delay: 10ms, queue: {kind: droptail, size: 100ms}}
  many: {shared: true, capacity: 22Mbps, delay: 15ms, queue: {kind: droptail, size: 100ms}}
cameras:
  - {name: cam, count: 6, path: [up]}
viewers:
  - {name: few, count: 8, path: [few], watch: {cameras: cam, zipf: 1}}
  - {name: some, count: 20, path: [some], watch: {cameras: cam, zipf: 1}}
  - {name: many, count: 50, path: [many], watch: {cameras: cam, zipf: 1}}
