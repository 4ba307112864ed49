# Far viewers fail over, and their credit then wanes as slowly as quartz drifts, until a layer has no time left.
duration: 900s
relays: 2
links:
  up: {capacity: 20Mbps, delay: 11ms}
  thin: {capacity: 2Mbps, delay: [170ms, 190ms]}
  wide: {capacity: 6Mbps, delay: [170ms, 190ms]}
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: thin, count: 2, path: [thin], watch: {cameras: cam}, clock: {drift_ppm: [-100, 100]}}
  - {name: wide, count: 2, path: [wide], watch: {cameras: cam}, clock: {drift_ppm: [-100, 100]}}
faults:
  - {at: 25s, do: drain, relay: busiest}
