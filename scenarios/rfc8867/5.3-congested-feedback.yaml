# RFC 8867 §5.3: the way back is congested too, beside the same link with a clean way back.
# Video here flows one way, so a constant flow stands in for the opposing one: the top layer,
# and once the way back has shrunk, nearly all that it carries.
name: rfc8867-5.3-congested-feedback
seed: 1
duration: 100s
relays: 1
links:
  up: {capacity: 20Mbps, delay: 5ms}
  clean: &forward
    capacity: 4.67Mbps
    steps: [{at: 20s, capacity: 2.33Mbps}, {at: 40s, capacity: 1.17Mbps}, {at: 60s, capacity: 4.67Mbps}]
    delay: 50ms
    jitter: 5ms
  congested:
    <<: *forward
    reverse:
      capacity: 4.67Mbps
      steps: [{at: 35s, capacity: 1.87Mbps}, {at: 70s, capacity: 4.67Mbps}]
      cross:
        - {kind: cbr, rate: 3.7Mbps, until: 36s}
        - {kind: cbr, rate: 1.8Mbps, from: 36s, until: 70s}
        - {kind: cbr, rate: 3.7Mbps, from: 70s}
cameras:
  - {name: cam, count: 2, path: [up]}
viewers:
  - {name: clean, count: 1, path: [clean], watch: {cameras: cam}, join: {at: 0s, over: 0s}, leave: {at: 99s}}
  - {name: congested, count: 1, path: [congested], watch: {cameras: cam}, join: {at: 0s, over: 0s}, leave: {at: 99s}}
