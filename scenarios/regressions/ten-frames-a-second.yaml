# At 10 frames a second a keyframe is 400 ms of video, and only just fits a link that has room for the layer's rate.
seed: 21
duration: 200s
relays: 1
links:
  cam0: {capacity: 7737kbps, jitter: 3.8ms, loss: {rate: 0.17%}}
  view0b: {capacity: 2118kbps, delay: 68ms, jitter: 1.4ms}
cameras:
  - {name: cam0, path: [cam0], fps: 10}
viewers:
  - {name: view0b, path: [view0b], watch: {cameras: cam0}}
