# A quarter of the office loses its busiest relay, and later the coordinator. Meanwhile a few come and go.
name: floor-faults
seed: 1
duration: 170s
relays: 4
links:
  up: {capacity: 10Mbps, delay: 20ms}
  office: {shared: true, capacity: 225Mbps, delay: 10ms, queue: {kind: droptail, size: 100ms}}
  wifi: {capacity: [20Mbps, 80Mbps], delay: 2ms, jitter: 2ms, batch: 5ms}
cameras:
  - {name: cam, count: 12, path: [up]}
viewers:
  - {name: office, count: 96, path: [office, wifi], watch: {cameras: cam, zipf: 1}, join: {at: 0s, over: 10s}}
  - {name: leavers, count: 2, path: [office, wifi], watch: {cameras: cam}, leave: {at: 140s, over: 10s}}
  - {name: latecomers, count: 2, path: [office, wifi], watch: {cameras: cam}, join: {at: 110s, over: 10s}}
faults:
  - {at: 60s, do: kill, relay: busiest, for: 20s}
  - {at: 100s, do: control_down, for: 50s}
