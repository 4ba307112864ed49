# Viewers on links of their own join a relay that has a crowd with no address in common, and are just as far away.
# They must have their own layers in time, and the crowd must keep its.
name: strangers-beside-a-crowd
duration: 150s
relays: 2
links:
  up: {capacity: 15Mbps, delay: 15ms}
  site: {shared: true, nat: false, capacity: 11Mbps, delay: 15ms, queue: {kind: droptail, size: 250ms}}
  wide: {capacity: 20Mbps, delay: 15ms}
  middling: {capacity: [1800kbps, 3Mbps], delay: 15ms}
  alike: {capacity: [800kbps, 1Mbps], delay: 15ms}
cameras:
  - {name: cam, count: 4, path: [up]}
viewers:
  - {name: v, count: 12, path: [site], watch: {cameras: cam}, join: {at: 0s, over: 8s}}
  - {name: wide, count: 2, path: [wide], watch: {cameras: cam}, join: {at: 60s, over: 30s}}
  - {name: middling, count: 2, path: [middling], watch: {cameras: cam}, join: {at: 60s, over: 30s}}
  - {name: alike, count: 2, path: [alike], watch: {cameras: cam}, join: {at: 60s, over: 30s}}
