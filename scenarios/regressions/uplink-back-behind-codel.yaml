# Behind CoDel, padding sent in bursts was dropped though its rate fitted, and a layer that was shed never came back.
seed: 1
duration: 120s
relays: 1
links:
  up: {capacity: 8Mbps, delay: [10ms, 20ms], batch: 10ms, queue: {kind: fq_codel}, steps: [{at: 15s, capacity: 1.2Mbps}, {at: 40s, capacity: [1.8Mbps, 2Mbps]}]}
  home: {capacity: 20Mbps, delay: 20ms}
cameras:
  - {name: cam, count: 3, path: [up]}
viewers:
  - {name: home, count: 3, path: [home], watch: {cameras: cam}}
