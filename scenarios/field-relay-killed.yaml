# The relay that feeds a real browser and four Go viewers is killed, seven times, at a round trip of 40 ms.
name: field-relay-killed
seed: 1
duration: 150s
relays: 3
links:
  near: {capacity: 5Mbps, delay: 20ms}
cameras:
  - {name: mast}
viewers:
  - {name: killed-browser, client: chromium, count: 1, path: [near], watch: {cameras: mast}, join: {at: 2s, over: 4s}}
  - {name: killed-go, count: 4, path: [near], watch: {cameras: mast}, join: {at: 2s, over: 4s}}
faults:
  - {at: 40s, do: kill, relay: busiest, for: 5s}
  - {at: 55s, do: kill, relay: busiest, for: 5s}
  - {at: 70s, do: kill, relay: busiest, for: 5s}
  - {at: 85s, do: kill, relay: busiest, for: 5s}
  - {at: 100s, do: kill, relay: busiest, for: 5s}
  - {at: 115s, do: kill, relay: busiest, for: 5s}
  - {at: 130s, do: kill, relay: busiest, for: 5s}
