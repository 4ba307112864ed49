# A ship's edge, 600 ms from the shore. Each side watches the other's cameras, delayed, and the crew its own, live.
name: delayed-edge
duration: 50s
zones: [{name: eu/a, relays: 2}, {name: ship/in, relays: 2, behind: satellite, inbound: false}]
links:
  satellite: {capacity: 20Mbps, delay: 300ms, jitter: 5ms, reverse: {capacity: 12Mbps}}
cameras:
  - {name: shore, in: eu}
  - {name: crawler, in: ship/in}
  - {name: radio, in: ship/in, encode_delay: 1060ms}
viewers:
  - {name: crew, in: ship/in, watch: {cameras: crawler}}
  - {name: aboard, in: ship/in, watch: {cameras: shore}, deadline: 3s}
  - {name: of-crawler, in: eu, watch: {cameras: crawler}, deadline: 3s}
  - {name: of-radio, in: eu, watch: {cameras: radio}, deadline: 3s}
