# Viewers on paths at the very limit of an asymmetry of 2 bring their credit to another relay, while NTP slews
# their clocks and the cameras' apart. Then their queues and routes change. Some frames are always just too old.
name: inherited-credit
duration: 100s
relays: 3
backbone: {delay: 2ms}
links:
  up: {delay: 1ms}
  limit: {capacity: [2Mbps, 10Mbps], delay: 200ms, reverse: {delay: 100ms}}
  download: {capacity: [3Mbps, 10Mbps], delay: 160ms, reverse: {delay: 80ms}, queue: {size: [40ms, 200ms]}, cross: [{kind: tcp, from: 15s}]}
  nearer: # and the time that it saves goes into a queue, so the round trip hardly moves
    capacity: 10Mbps
    delay: 160ms
    reverse: {delay: 80ms}
    queue: {size: [200ms, 320ms]}
    routes: [{at: 40s, delay: [20ms, 150ms], reverse_delay: 75ms}, {at: 50s, delay: 20ms, reverse_delay: 10ms}]
    cross: [{kind: cbr, rate: 30Mbps, from: 49.8s, until: 50s}, {kind: tcp, flavour: cubic, flows: 3, from: 50s}]
  busy-back: {capacity: [3Mbps, 10Mbps], delay: 160ms, reverse: {delay: 80ms, capacity: 2Mbps, queue: {size: 200ms}, cross: [{kind: tcp, from: 15s, until: [30s, 70s]}]}}
cameras:
  - {name: cam, count: 6, path: [up], layers: [300kbps, 1.2Mbps], encode_delay: [100ms, 210ms], clock: {drift_ppm: 500}}
viewers:
  - {name: limit, count: 6, path: [limit], watch: {cameras: cam}, clock: {drift_ppm: -500}}
  - {name: download, count: 6, path: [download], watch: {cameras: cam}, clock: {drift_ppm: -500}}
  - {name: nearer, count: 6, path: [nearer], watch: {cameras: cam}, clock: {drift_ppm: [-500, 500]}}
  - {name: busy-back, count: 6, path: [busy-back], watch: {cameras: cam}, clock: {drift_ppm: [-500, 500]}}
faults:
  - {at: 20s, do: drain, relay: busiest, for: 5s}
  - {at: 35s, do: kill, relay: busiest, for: 5s}
  - {at: 60s, do: drain, relay: busiest}
