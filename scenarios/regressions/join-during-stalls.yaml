# Stalls cut every train short of emptying a policer's bucket, and kept time with the beat, so nobody ever climbed.
name: join-during-stalls
seed: 1
duration: 60s
relays: 1
links:
  up: {capacity: 10Mbps, delay: 20ms}
  link: {capacity: [2Mbps, 8Mbps], delay: [10ms, 30ms]}
cameras:
  - {name: cam, count: 2, path: [up]}
viewers:
  - {name: viewer, count: 10, path: [link], watch: {cameras: cam}, join: {at: 3s, over: 10s}}
faults:
  - {at: 2s, do: stall, relay: 0, for: 55s, each: 100ms, every: 800ms}
