# Other traffic fills a policed link with jitter for 2 s. The jitter once passed for a limit, and kept the top layer away for over 30 s.
seed: 2
duration: 70s
links:
  v:
    capacity: 5950kbps
    delay: 44ms
    jitter: 3ms
    queue: {kind: policer, size: 256ms}
    cross: [{kind: cbr, rate: 3557kbps, from: 9s, until: 11s}]
cameras:
  - {name: cam, keyframe_every: 1s, declares_layers: true}
viewers:
  - {name: v, count: 8, path: [v], join: {at: 1s, over: 1s}, watch: {cameras: cam}}
