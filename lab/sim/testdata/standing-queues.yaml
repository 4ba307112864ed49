# Queues that have stood since long before the join, and look like distance. Every path is
# within a stated asymmetry of 2. The cameras are next to the relay, so no other margin hides
# a wrong credit, and their delays are spread so that some frames are always just too old.
name: standing-queues
seed: 1
duration: 70s
relays: 1
links:
  up: {delay: 1ms}
  reno: {capacity: [2Mbps, 30Mbps], delay: [5ms, 60ms], jitter: [0ms, 4ms], queue: {size: [150ms, 700ms]}, cross: [{kind: tcp}]}
  cubic: {capacity: [2Mbps, 30Mbps], delay: [5ms, 60ms], jitter: [0ms, 4ms], queue: {size: [150ms, 500ms]}, cross: [{kind: tcp, flavour: cubic}]}
  bbr: {capacity: [2Mbps, 30Mbps], delay: [20ms, 100ms], jitter: [0ms, 4ms], queue: {size: [150ms, 700ms]}, cross: [{kind: tcp, flavour: bbr, flows: 3}]}
  many: {capacity: [10Mbps, 50Mbps], delay: [5ms, 60ms], jitter: [0ms, 4ms], queue: {size: [150ms, 400ms]}, cross: [{kind: tcp, flows: 12}]}
  fast: {capacity: [50Mbps, 150Mbps], delay: [5ms, 60ms], jitter: [0ms, 3ms], queue: {size: [300ms, 700ms]}, cross: [{kind: tcp}]}
  flooded: {capacity: 40Mbps, delay: [5ms, 60ms], jitter: [0ms, 4ms], queue: {size: [150ms, 350ms]}, cross: [{kind: cbr, rate: [40.5Mbps, 42Mbps]}]}
  shaped: {capacity: [2Mbps, 30Mbps], delay: [5ms, 60ms], queue: {kind: shaper, size: [150ms, 500ms], burst: 40ms}, cross: [{kind: tcp, flavour: cubic}]}
  wifi: {capacity: [10Mbps, 40Mbps], batch: 6ms}
cameras:
  - {name: cam, count: 12, path: [up], layers: [300kbps, 1.2Mbps], encode_delay: [10ms, 260ms]}
viewers:
  - {name: reno, count: 10, path: [reno], watch: {cameras: cam}, join: {at: 25s, over: 15s}}
  - {name: cubic, count: 10, path: [cubic], watch: {cameras: cam}, join: {at: 25s, over: 15s}}
  - {name: bbr, count: 10, path: [bbr], watch: {cameras: cam}, join: {at: 25s, over: 15s}}
  - {name: many, count: 6, path: [many], watch: {cameras: cam}, join: {at: 25s, over: 15s}}
  - {name: fast, count: 6, path: [fast], watch: {cameras: cam}, join: {at: 25s, over: 15s}}
  - {name: flooded, count: 6, path: [flooded], watch: {cameras: cam}, join: {at: 25s, over: 15s}}
  - {name: shaped, count: 6, path: [shaped], watch: {cameras: cam}, join: {at: 25s, over: 15s}}
  - {name: behind-wifi, count: 6, path: [fast, wifi], watch: {cameras: cam}, join: {at: 25s, over: 15s}}
