# Fourteen cameras of an edge, on a link that they hardly use, are all watched ashore. Then one of the edge's relays dies.
duration: 70s
zones:
  - {name: north/a, relays: 2}
  - {name: ship/in, relays: 2, behind: fibre}
links:
  fibre: {capacity: 1Gbps, delay: 15ms, reverse: {capacity: 1Gbps}}
  street: {capacity: 8Mbps, delay: 5ms}
  cable: {capacity: 50Mbps, delay: 1ms}
cameras:
  - {name: deck, in: ship/in, count: 14, path: [cable], layers: [50kbps, 200kbps, 580kbps]}
viewers:
  - {name: shore, in: north, count: 28, path: [street], watch: {cameras: deck}, join: {at: 2s, over: 1s}}
faults:
  - {at: 40s, do: kill, relay: "camera:deck-0"}
