# A real browser and four Go viewers lose two relays of three: at once, when the second is their standby half the time,
# and in turn, when the second is the one that they have just moved to.
name: field-two-relays-lost
seed: 1
duration: 150s
relays: 3
links:
  near: {capacity: 5Mbps, delay: 20ms}
cameras:
  - {name: mast}
viewers:
  - {name: two-lost-browser, client: chromium, count: 1, path: [near], watch: {cameras: mast}, join: {at: 2s, over: 4s}}
  - {name: two-lost-go, count: 4, path: [near], watch: {cameras: mast}, join: {at: 2s, over: 4s}}
faults:
  - {at: 30s, do: kill, relay: "camera:mast-0", count: 2, for: 6s}
  - {at: 47s, do: kill, relay: "camera:mast-0", count: 2, for: 6s}
  - {at: 64s, do: kill, relay: "camera:mast-0", count: 2, for: 6s}
  - {at: 81s, do: pause, relay: "camera:mast-0", count: 2, for: 6s}
  - {at: 98s, do: kill, relay: busiest, for: 6s}
  - {at: 98600ms, do: kill, relay: busiest, for: 6s}
  - {at: 115s, do: kill, relay: busiest, for: 6s}
  - {at: 116s, do: kill, relay: busiest, for: 6s}
  - {at: 132s, do: pause, relay: busiest, for: 6s}
  - {at: 133500ms, do: kill, relay: busiest, for: 6s}
