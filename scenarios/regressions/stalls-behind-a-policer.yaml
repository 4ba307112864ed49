# Packets reported while the relay slept were left out of a policer's rate, which then read a sixth of what it was.
name: stalls-behind-a-policer
seed: 1
duration: 75s
relays: 1
links:
  up: {capacity: 10Mbps, delay: 20ms}
  link: {capacity: [1.5Mbps, 2.5Mbps], delay: [10ms, 30ms], queue: {kind: policer, size: 200ms}}
cameras:
  - {name: cam, count: 2, path: [up]}
viewers:
  - {name: viewer, count: 24, path: [link], watch: {cameras: cam}, join: {at: 0s, over: 10s}}
faults:
  - {at: 40s, do: stall, relay: 0, for: 30s, each: 100ms, every: 800ms}
