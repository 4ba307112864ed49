# A clinic's edge forwards its cameras to the nearest member, which has 1.1 Mbps out, and leaves them there.
duration: 40s
zones:
  - {name: town/kiosk, relays: 2, behind: copper, inbound: true}
  - {name: north/a, relays: 2}
  - {name: clinic/in, relays: 1, behind: fibre}
distances:
  - {between: [clinic, north], delay: 25ms}
links:
  fibre: {capacity: 300Mbps, delay: 5ms, reverse: {capacity: 300Mbps}}
  copper: {capacity: 16Mbps, delay: 5ms, reverse: {capacity: 1.1Mbps}}
  street: {capacity: 21Mbps, delay: 15ms}
  cable: {capacity: 80Mbps, delay: 1ms}
cameras:
  - {name: ward, in: clinic/in, count: 2, path: [cable]}
viewers:
  - {name: doctors, in: north, count: 4, path: [street], watch: {cameras: ward}}
