# A viewer next to its relay hops to a camera that is far from it. A keyframe that was captured before the hop may then arrive after it.
name: hop-to-a-far-camera
seed: 7
duration: 40s
relays: 1
links:
  near: {capacity: 4Mbps, delay: 1ms}
  far: {capacity: 4Mbps, delay: [1ms, 90ms]}
cameras:
  - {name: cam, count: 6, path: [far], layers: [300kbps], keyframe_every: 600ms}
viewers:
  - {name: desk, count: 12, path: [near], watch: {cameras: cam}, hop_every: 2s}
