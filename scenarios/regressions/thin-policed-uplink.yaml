# The base layer alone, behind a policer that just passes it. Keyframes went in bursts and were dropped, and so were
# their repairs, sent twice. The pace now keeps to the rate at which the link was seen to overflow.
seed: 1
duration: 90s
relays: 1
links:
  up: {capacity: [350kbps, 380kbps], delay: 20ms, queue: {kind: policer, size: [80ms, 200ms]}}
  home: {capacity: 20Mbps, delay: 20ms}
cameras:
  - {name: cam, count: 3, path: [up]}
viewers:
  - {name: home, count: 3, path: [home], watch: {cameras: cam}, join: {at: 3s}}
