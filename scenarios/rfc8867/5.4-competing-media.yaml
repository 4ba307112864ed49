# RFC 8867 §5.4: three flows join one link, 20 s apart.
name: rfc8867-5.4-competing-media
seed: 1
duration: 120s
relays: 1
links:
  up: {capacity: 20Mbps, delay: 5ms}
  neck: {shared: true, capacity: 8.17Mbps, delay: 50ms, jitter: 5ms}
cameras:
  - {name: cam, count: 3, path: [up]}
viewers:
  - {name: first, count: 1, path: [neck], watch: {cameras: cam}, join: {at: 0s, over: 0s}, leave: {at: 119s}}
  - {name: second, count: 1, path: [neck], watch: {cameras: cam}, join: {at: 20s, over: 0s}, leave: {at: 119s}}
  - {name: third, count: 1, path: [neck], watch: {cameras: cam}, join: {at: 40s, over: 0s}, leave: {at: 119s}}
