# The base layer alone takes 86% of this link. A few viewers never find the crowd, and one can keep the top layer while all freeze.
seed: 1019
duration: 200s
relays: 4
links:
  uplink: {shared: true, capacity: 17365kbps, delay: 10ms, queue: {kind: droptail, size: 73ms}, nat: false}
  cam: {capacity: 11055kbps, delay: [5ms, 30ms]}
  crowd: {}
  inner: {shared: true, capacity: 5109kbps, delay: 4ms, queue: {kind: droptail, size: 175ms}}
cameras:
  - {name: cam, path: [cam], count: 9}
viewers:
  - {name: crowd, path: [uplink, crowd], watch: {cameras: cam, zipf: 1}, join: {at: 0s, over: 17s}, count: 44}
  - {name: inner, path: [uplink, inner], watch: {cameras: cam, zipf: 1}, count: 2}
