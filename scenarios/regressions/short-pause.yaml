# A pause too short for a failover freezes every picture, which must start again with a keyframe.
name: short-pause
duration: 42s
relays: 1
links:
  up: {capacity: 6.5Mbps, delay: [10ms, 40ms]}
  home: {capacity: [500kbps, 8Mbps], delay: [10ms, 60ms], jitter: 2ms}
cameras:
  - {name: cam, count: 6, path: [up], clock: {offset: [-3s, 3s]}}
viewers:
  - {name: home, count: 30, path: [home], watch: {cameras: cam, zipf: 1.1}, join: {at: 0s, over: 3s}}
faults:
  - {at: 36s, do: pause, relay: 0, for: 250ms}
