# RFC 8867 §5.1: one flow on a link whose capacity steps up and down, at two delays,
# and again with constant traffic taking the difference from a fixed link.
name: rfc8867-5.1-varying-capacity
seed: 1
duration: 100s
relays: 1
links:
  up: {capacity: 20Mbps, delay: 5ms}
  near:
    capacity: 2.33Mbps
    steps: &steps [{at: 40s, capacity: 5.83Mbps}, {at: 60s, capacity: 1.4Mbps}, {at: 80s, capacity: 2.33Mbps}]
    delay: 50ms
    jitter: 5ms
  far: {capacity: 2.33Mbps, steps: *steps, delay: 100ms, jitter: 5ms}
  crossed:
    capacity: 9.33Mbps
    delay: 50ms
    jitter: 5ms
    cross:
      - {kind: cbr, rate: 7Mbps, until: 40s}
      - {kind: cbr, rate: 3.5Mbps, from: 40s, until: 60s}
      - {kind: cbr, rate: 7.93Mbps, from: 60s, until: 80s}
      - {kind: cbr, rate: 7Mbps, from: 80s}
cameras:
  - {name: cam, count: 3, path: [up]}
viewers:
  - {name: near, count: 1, path: [near], watch: {cameras: cam}, join: {at: 0s, over: 0s}, leave: {at: 99s}}
  - {name: far, count: 1, path: [far], watch: {cameras: cam}, join: {at: 0s, over: 0s}, leave: {at: 99s}}
  - {name: crossed, count: 1, path: [crossed], watch: {cameras: cam}, join: {at: 0s, over: 0s}, leave: {at: 99s}}
