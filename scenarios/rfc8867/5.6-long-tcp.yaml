# RFC 8867 §5.6: a flow joins a long TCP download, behind a queue of 300 ms and one of 1 s.
name: rfc8867-5.6-long-tcp
seed: 1
duration: 120s
relays: 1
links:
  up: {capacity: 20Mbps, delay: 5ms}
  usual: &download {capacity: 4.67Mbps, delay: 50ms, jitter: 5ms, cross: [{kind: tcp, flows: 1, until: 119s}]}
  bloated: {<<: *download, queue: {kind: droptail, size: 1s}}
cameras:
  - {name: cam, count: 2, path: [up]}
viewers:
  - {name: usual, count: 1, path: [usual], watch: {cameras: cam}, join: {at: 5s, over: 0s}, leave: {at: 119s}}
  - {name: bloated, count: 1, path: [bloated], watch: {cameras: cam}, join: {at: 5s, over: 0s}, leave: {at: 119s}}
