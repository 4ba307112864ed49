# RFC 8867 §5.8: three flows share a link, and one of them is away from 40 to 60 s.
name: rfc8867-5.8-pause-and-resume
seed: 1
duration: 120s
relays: 1
links:
  up: {capacity: 20Mbps, delay: 5ms}
  neck: {shared: true, capacity: 8.17Mbps, delay: 50ms, jitter: 5ms}
cameras:
  - {name: cam, count: 3, path: [up]}
viewers:
  - {name: staying, count: 2, path: [neck], watch: {cameras: cam}, join: {at: 0s, over: 0s}, leave: {at: 119s}}
  - {name: before-pause, count: 1, path: [neck], watch: {cameras: cam}, join: {at: 0s, over: 0s}, leave: {at: 40s}}
  - {name: after-pause, count: 1, path: [neck], watch: {cameras: cam}, join: {at: 60s, over: 0s}, leave: {at: 119s}}
