# A link is too slow for a base layer of 100 kbps for a minute, and then has 2 Mbps. The relay's limit stayed under
# the video that was flowing, no probe was ever sent, and the viewers kept the base layer for good.
seed: 1
duration: 300s
links:
  up: {capacity: 5Mbps, delay: 15ms}
  van: {capacity: 2Mbps, delay: [10ms, 40ms], steps: [{at: 20s, capacity: 60kbps}, {at: 80s, capacity: 2Mbps}]}
cameras:
  - {name: cam, path: [up], layers: [100kbps, 300kbps, 800kbps]}
viewers:
  - {name: v, count: 4, path: [van], watch: {cameras: cam}}
