# Far viewers on clean links, who come by TCP and need the credit.
name: far-by-tcp
seed: 1
duration: 60s
relays: 1
links:
  up: {capacity: 12Mbps, delay: 10ms}
  r250: {capacity: 5Mbps, delay: 125ms}
  r300: {capacity: 5Mbps, delay: 150ms}
  r400: {capacity: 5Mbps, delay: 200ms}
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: r250, count: 2, carrier: websocket, path: [r250], watch: {cameras: cam}}
  - {name: r300, count: 2, carrier: websocket, path: [r300], watch: {cameras: cam}}
  - {name: r400, count: 2, carrier: websocket, path: [r400], watch: {cameras: cam}}
