# Where live cannot be had. Each viewer has chosen a delayed picture, which must move 99% of the time.
name: delayed
seed: 1
duration: 100s
relays: 2
links:
  up: {capacity: 12Mbps, delay: 20ms, jitter: 3ms}
  near: {capacity: [4Mbps, 20Mbps], delay: [10ms, 40ms], jitter: 3ms}
  thin: {capacity: [600kbps, 2Mbps], delay: [10ms, 40ms], jitter: 3ms}
  satellite: {capacity: [2Mbps, 20Mbps], delay: 300ms, jitter: 10ms, loss: {rate: 0.5%}}
  dish: {capacity: 8Mbps, delay: 300ms, jitter: 10ms, loss: {rate: 0.5%}}
  two-hops: {capacity: 8Mbps, delay: 600ms, jitter: 10ms}
cameras:
  - {name: shore, path: [up]}
  - {name: ship, path: [dish]}
  - {name: far-ship, path: [two-hops]}
  - {name: srt, path: [up], encode_delay: 600ms}
  - {name: radio, path: [up], encode_delay: 1060ms}
  - {name: pilot, encode_delay: 140ms} # lab/sim's test has its source dip
viewers:
  - {name: aboard, count: 3, path: [satellite], watch: {cameras: shore}, deadline: 3s}
  - {name: aboard-sooner, count: 2, path: [satellite], watch: {cameras: shore}, deadline: 1500ms}
  - {name: aboard-by-tcp, count: 1, path: [satellite], watch: {cameras: shore}, deadline: 3s, carrier: websocket}
  - {name: two-hops, count: 2, path: [two-hops], watch: {cameras: shore}, deadline: 1500ms}
  - {name: of-ship, count: 2, path: [near], watch: {cameras: ship}, deadline: 3s}
  - {name: of-far-ship, count: 2, path: [near], watch: {cameras: far-ship}, deadline: 3s}
  - {name: of-srt, count: 2, path: [thin], watch: {cameras: srt}, deadline: 1500ms}
  - {name: of-radio, count: 2, path: [near], watch: {cameras: radio}, deadline: 1500ms}
  - {name: of-pilot, count: 2, path: [near], watch: {cameras: pilot}, deadline: 3s}
  - {name: of-pilot-thin, count: 2, path: [thin], watch: {cameras: pilot}, deadline: 3s}
