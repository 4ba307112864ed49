# Paths at the very limit of a stated asymmetry of 2, whose queues and routes then change, and
# whose relays fail. The relays are small, so that some cameras reach their viewers by a cascade.
name: lopsided-paths
seed: 1
duration: 80s
relays: 4
relay_capacity: 30
backbone: {delay: 2ms}
links:
  up: {delay: 1ms}
  limit: {capacity: [3Mbps, 20Mbps], delay: 200ms, reverse: {delay: 100ms}}
  filling:
    capacity: [3Mbps, 10Mbps]
    delay: 120ms
    reverse: {delay: 60ms}
    jitter: [0ms, 3ms]
    queue: {size: [100ms, 300ms]}
    cross: [{kind: tcp, from: [0s, 20s]}]
  nearer: # and the time that it saves goes into a queue, so the round trip hardly moves
    capacity: 10Mbps
    delay: 160ms
    queue: {size: [200ms, 320ms]}
    routes: [{at: 20s, delay: 20ms, reverse_delay: 10ms}]
    cross: [{kind: cbr, rate: 30Mbps, from: 19.8s, until: 20s}, {kind: tcp, flavour: cubic, flows: 3, from: 20s}]
  tilting: # the same round trip, but more of it the video's
    {capacity: [3Mbps, 20Mbps], delay: 150ms, routes: [{at: [15s, 30s], delay: 200ms, reverse_delay: 100ms}]}
  farther: {capacity: [3Mbps, 20Mbps], delay: 80ms, routes: [{at: [15s, 30s], delay: 220ms, reverse_delay: 110ms}]}
  busy-back: {capacity: [3Mbps, 20Mbps], delay: 160ms, reverse: {delay: 80ms, capacity: 2Mbps, queue: {size: 200ms}, cross: [{kind: tcp, until: [20s, 50s]}]}}
cameras:
  - {name: cam, count: 10, path: [up], layers: [300kbps, 1.2Mbps], encode_delay: [100ms, 230ms], clock: {offset: [-5s, 5s], drift_ppm: 80}}
viewers:
  - {name: limit, count: 16, path: [limit], watch: {cameras: cam, zipf: 1}, clock: {offset: [-60s, 60s], drift_ppm: -200}}
  - {name: filling, count: 10, path: [filling], watch: {cameras: cam, zipf: 1}, clock: {offset: [-60s, 60s], drift_ppm: 200}}
  - {name: nearer, count: 10, path: [nearer], watch: {cameras: cam, zipf: 1}}
  - {name: tilting, count: 10, path: [tilting], watch: {cameras: cam, zipf: 1}, hop_every: 40s}
  - {name: farther, count: 10, path: [farther], watch: {cameras: cam, zipf: 1}}
  - {name: busy-back, count: 10, path: [busy-back], watch: {cameras: cam, zipf: 1}, rebind_every: 60s}
faults:
  - {at: 5s, do: stall, relay: random, for: 8s, each: 80ms, every: 400ms}
  - {at: 6s, do: slow_feedback, relay: random, for: 8s, lag: 200ms}
  - {at: 35s, do: kill, relay: busiest, for: 10s}
  - {at: 52s, do: pause, relay: busiest, for: 3s}
  - {at: 64s, do: drain, relay: busiest}
