# Far viewers fail over on layers that leave no time to test the way back again, so the credit that they hold wanes.
duration: 100s
relays: 2
links:
  up: {capacity: 20Mbps, delay: 11ms}
  thin: {capacity: 2Mbps, delay: [170ms, 190ms]}
  wide: {capacity: 6Mbps, delay: [170ms, 190ms]}
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: thin, count: 2, path: [thin], watch: {cameras: cam}}
  - {name: wide, count: 2, path: [wide], watch: {cameras: cam}}
faults:
  - {at: 25s, do: drain, relay: busiest}
