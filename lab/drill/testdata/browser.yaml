# A browser beside a Go viewer, through all that can happen to a viewer. Only the
# base layer, so that two cores can carry it.
name: browser
duration: 19s
relays: 2
links:
  line: {capacity: 2Mbps, delay: 40ms}
cameras:
  - {name: cam, count: 2, layers: [300kbps]}
viewers:
  - {name: go, count: 1, path: [line], watch: {cameras: cam}, join: {at: 0s, over: 0s}}
  - {name: browser, count: 1, client: chromium, path: [line], watch: {cameras: cam}, join: {at: 1s, over: 0s}, leave: {at: 17s, over: 0s}}
faults:
  - {at: 11s, do: isolate, relay: busiest, from: viewers}
