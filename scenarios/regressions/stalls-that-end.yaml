# A relay that slept half the time stops doing so. If it went on making up for sleep, it would overflow these short queues.
name: stalls-that-end
seed: 1
duration: 62s
relays: 1
links:
  up: {capacity: 10Mbps, delay: 15ms}
  shallow: {capacity: [4.6Mbps, 5.6Mbps], delay: [10ms, 30ms], queue: {kind: droptail, size: 30ms}}
cameras:
  - {name: cam, count: 6, path: [up]}
viewers:
  - {name: shallow, count: 18, path: [shallow], watch: {cameras: cam}, join: {at: 0s, over: 5s}}
faults:
  - {at: 37s, do: stall, relay: 0, for: 3s, each: 30ms, every: 60ms}
  - {at: 43s, do: stall, relay: 0, for: 3s, each: 30ms, every: 60ms}
  - {at: 49s, do: stall, relay: 0, for: 3s, each: 30ms, every: 60ms}
  - {at: 55s, do: stall, relay: 0, for: 3s, each: 30ms, every: 60ms}
