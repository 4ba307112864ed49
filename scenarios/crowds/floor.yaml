# A quarter of the office, for a quick look: the uplink is halved, then comes back.
name: floor
seed: 1
duration: 240s
relays: 3
links:
  up: {capacity: 10Mbps, delay: 20ms}
  office: {shared: true, capacity: 225Mbps, delay: 10ms, queue: {kind: droptail, size: 100ms},
           steps: [{at: 110s, capacity: 112Mbps}, {at: 170s, capacity: 225Mbps}]}
  wifi: {capacity: [20Mbps, 80Mbps], delay: 2ms, jitter: 2ms, batch: 5ms}
cameras:
  - {name: cam, count: 12, path: [up]}
viewers:
  - {name: office, count: 100, path: [office, wifi], watch: {cameras: cam, zipf: 1}, join: {at: 0s, over: 10s}}
