# A relay met a site while NATS was down, and allowed its few viewers the top layer. They kept that allowance when NATS was
# back, and took it while others were failing over.
name: site-guessed-allowance
seed: 24
duration: 130s
relays: 4
links:
  up: {capacity: 10Mbps, delay: 10ms}
  depot: {shared: true, capacity: 30Mbps, delay: 10ms, queue: {kind: droptail, size: 100ms}}
sites:
  - {name: depot, capacity: 30Mbps}
cameras:
  - {name: cam, count: 7, path: [up]}
viewers:
  - {name: depot, count: 14, path: [depot], watch: {cameras: cam}}
faults:
  - {at: 32s, do: kill, relay: 0, for: 1s}
  - {at: 45s, do: control_down, for: 50s}
  - {at: 50s, do: kill, relay: busiest, for: 1s}
  - {at: 65s, do: drain, relay: busiest, for: 5s}
  - {at: 100.92s, do: pause, relay: 2, for: 3s}
  - {at: 101.71s, do: pause, relay: 3, for: 3s}
