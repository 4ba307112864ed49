# One fault of each kind in turn, on a cluster small enough to run in seconds.
name: every-fault
seed: 7
duration: 175s
relays: 5
relay_capacity: 200
backbone: {delay: 3ms}
links:
  up: {capacity: 6.5Mbps, delay: [10ms, 40ms]}
  home: {capacity: [500kbps, 8Mbps], delay: [10ms, 60ms], jitter: 2ms}
cameras:
  - {name: cam, count: 6, path: [up], clock: {offset: [-3s, 3s]}}
viewers:
  - {name: home, count: 60, path: [home], watch: {cameras: cam, zipf: 1.1}, join: {at: 0s, over: 5s}}
faults:
  - {at: 20s, do: kill, relay: busiest, for: 5s}
  - {at: 32s, do: pause, relay: busiest, for: 6s}
  - {at: 44s, do: pause, relay: busiest, for: 900ms}
  - {at: 56s, do: isolate, relay: busiest, from: viewers, for: 5s}
  - {at: 68s, do: isolate, relay: busiest, from: all, for: 5s}
  - {at: 80s, do: isolate, relay: busiest, from: viewers, direction: inbound, for: 5s}
  - {at: 92s, do: isolate, relay: "camera:cam-0", from: cluster, for: 5s}
  - {at: 104s, do: isolate, relay: "camera:cam-0", from: cameras, for: 5s}
  - {at: 116s, do: slow_feedback, relay: busiest, for: 5s, lag: 500ms}
  - {at: 124s, do: control_down, for: 15s}
  - {at: 128s, do: kill, relay: busiest, for: 8s}
  - {at: 145s, do: kill, relay: random, count: 2, for: 5s}
  - {at: 160s, do: drain, relay: busiest}
