# A relay is drained, and the next is 30 ms from it. Far viewers' top keyframes would be late by that way, so they are a layer low for some seconds.
seed: 1
duration: 50s
relays: 3
backbone: {delay: 30ms}
links:
  up: {capacity: 15Mbps, delay: 30ms}
  v: {capacity: [7Mbps, 8Mbps], delay: [105ms, 115ms]}
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: udp, count: 2, path: [v], watch: {cameras: cam}}
  - {name: tcp, count: 2, carrier: websocket, path: [v], watch: {cameras: cam}}
faults:
  - {at: 40s, do: drain, relay: busiest}
