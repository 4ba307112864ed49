# RFC 8867 §5.2: two flows share a link whose capacity steps up and down.
name: rfc8867-5.2-varying-capacity-two-flows
seed: 1
duration: 125s
relays: 1
links:
  up: {capacity: 20Mbps, delay: 5ms}
  neck:
    shared: true
    capacity: 9.33Mbps
    steps: [{at: 25s, capacity: 4.67Mbps}, {at: 50s, capacity: 8.17Mbps}, {at: 75s, capacity: 2.33Mbps}, {at: 100s, capacity: 4.67Mbps}]
    delay: 50ms
    jitter: 5ms
cameras:
  - {name: cam, count: 2, path: [up]}
viewers:
  - {name: pair, count: 2, path: [neck], watch: {cameras: cam}, join: {at: 0s, over: 0s}, leave: {at: 124s}}
