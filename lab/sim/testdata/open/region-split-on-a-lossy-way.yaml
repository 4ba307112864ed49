# A region's relays are cut off, and its viewers go to the camera's. Their feeds there have no parity for the first round trip, so a loss then is a freeze.
seed: 2
backbone: {delay: 2ms}
links: {line: {capacity: 5Mbps, delay: [5ms, 30ms]}}
relay_capacity: 16
zones: [{name: eu/a}, {name: eu/b}, {name: us/a, relays: 2}, {name: us/b, relays: 2}]
distances: [{between: [eu, us], delay: 70ms, loss: {rate: 0.5%}}]
cameras: [{name: cam, in: eu, path: [line], layers: [600kbps]}]
viewers: [{name: v, in: us, count: 12, path: [line], watch: {cameras: cam}, join: {at: 2s}}]
duration: 26s
faults: [{at: 14s, do: split, zone: us, from: cluster}]
