# Viewers watch a camera 140 ms away, over a link that loses packets. A zone of theirs dies, and then the link narrows for a while.
duration: 75s
relay_capacity: 8
backbone: {delay: 2ms}
zones: [{name: eu/a}, {name: eu/b}, {name: us/a}, {name: us/b}, {name: us/c}]
distances:
  - {between: [eu, us], delay: 70ms, loss: {rate: 0.5%}, capacity: 30Mbps, steps: [{at: 36s, capacity: 2.5Mbps}, {at: 52s, capacity: 30Mbps}], queue: {kind: droptail, size: 20ms}}
links:
  line: {capacity: 20Mbps, delay: 10ms}
cameras: [{name: cam, in: eu, path: [line]}]
viewers: [{name: v, in: us, count: 5, path: [line], watch: {cameras: cam}, join: {at: 2s}}]
faults: [{at: 15s, do: kill, zone: us/a}, {at: 25s, do: kill, zone: us/b}]
