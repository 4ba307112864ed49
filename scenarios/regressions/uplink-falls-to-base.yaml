# After a fall to little more than the base layer, that layer kept 200 ms in the modem's queue, which it could hardly
# drain. Every keyframe came late behind it. The backlog is now kept at the camera, where a keyframe can skip it.
seed: 1
duration: 30s
relays: 1
links:
  up: {capacity: 1.8Mbps, delay: [10ms, 40ms], steps: [{at: [15s, 20s], capacity: [345kbps, 380kbps]}]}
  home: {capacity: 20Mbps, delay: 20ms}
cameras:
  - {name: cam, count: 6, path: [up]}
viewers:
  - {name: home, count: 6, path: [home], watch: {cameras: cam}}
