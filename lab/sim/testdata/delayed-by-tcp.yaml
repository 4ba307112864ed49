# WebSockets that are 600 ms away and lose packets. One connection's window cannot carry even the base layer there.
name: delayed-by-tcp
duration: 100s
relays: 1
links:
  satellite: {capacity: [2Mbps, 20Mbps], delay: 300ms, jitter: 10ms, loss: {rate: 0.5%}}
cameras: [{name: shore}]
viewers: [{name: aboard, count: 8, path: [satellite], watch: {cameras: shore}, deadline: 3s, carrier: websocket}]
