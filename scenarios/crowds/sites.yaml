# Named sites: behind a policer, with twice the true capacity given, and with none.
# The relays' clocks are seconds apart, one relay dies, and later NATS.
name: sites
seed: 1
duration: 130s
relays: 4
relay_clock_error: [-3s, 3s]
links:
  up: {capacity: 10Mbps, delay: 20ms}
  policed: {shared: true, capacity: 24Mbps, delay: 15ms, queue: {kind: policer, size: 200ms}}
  oversold: {shared: true, nat: false, capacity: 20Mbps, delay: 10ms, queue: {kind: droptail, size: 150ms}}
  unknown: {shared: true, capacity: 6Mbps, delay: 10ms, queue: {kind: codel}}
sites:
  - {name: policed, capacity: 24Mbps}
  - {name: oversold, capacity: 40Mbps}
  - {name: unknown}
cameras:
  - {name: cam, count: 8, path: [up]}
viewers:
  - {name: policed, count: 10, path: [policed], watch: {cameras: cam, zipf: 1}}
  - {name: latecomers, count: 2, path: [policed], watch: {cameras: cam}, join: {at: 40s, over: 5s}}
  - {name: oversold, count: 10, path: [oversold], watch: {cameras: cam, zipf: 1}}
  - {name: unknown, count: 10, path: [unknown], watch: {cameras: cam, zipf: 1}}
faults:
  - {at: 65s, do: kill, relay: 0, for: 15s}
  - {at: 95s, do: control_down, for: 30s}
