# Viewers on separate links join while a slow host is their bottleneck, and must not pass for a crowd once it has recovered.
duration: 80s
links:
  up: {capacity: 20Mbps, delay: 10ms}
  host: {shared: true, nat: false, capacity: 40Mbps, queue: {kind: droptail, size: 200ms}, steps: [{at: 30s, capacity: 2Gbps}]}
  own: {capacity: [4.5Mbps, 4.8Mbps], delay: [10ms, 30ms]}
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: v, count: 14, path: [host, own], watch: {cameras: cam}}
