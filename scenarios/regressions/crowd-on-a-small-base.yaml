# Two viewers behind one address and 100 Mbps. With a base layer of 100 kbps they never took part in a ramp, and never climbed.
seed: 1
duration: 120s
links:
  up: {capacity: 20Mbps, delay: 15ms}
  office: {shared: true, capacity: 100Mbps, delay: 10ms}
cameras:
  - {name: cam, path: [up], layers: [100kbps, 500kbps, 1500kbps]}
viewers:
  - {name: v, count: 2, path: [office], watch: {cameras: cam}, join: {at: 0s, over: 1ms}}
