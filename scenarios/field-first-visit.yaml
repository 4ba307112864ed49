# A real browser opens a camera's link over 1 Mbps and a round trip of 50 ms, with nothing in its cache, and then with the page there.
name: field-first-visit
seed: 1
duration: 20s
relays: 1
links:
  thin: {capacity: 1Mbps, delay: 25ms}
cameras:
  - {name: mast}
viewers:
  - {name: first, client: chromium, first_visit: true, count: 1, path: [thin], watch: {cameras: mast}, join: {at: 2s}}
  - {name: later, client: chromium, count: 1, path: [thin], watch: {cameras: mast}, join: {at: 10s}}
