# Delayed pictures through pulls, a drain and a failover: the viewers are in another region than the cameras.
name: delayed-faults
duration: 115s
zones: [{name: eu/a, relays: 2}, {name: eu/b, relays: 1}, {name: us/a, relays: 2}]
distances: [{between: [eu, us], delay: 40ms, loss: {rate: 0.5%}}]
links:
  up: {capacity: 12Mbps, delay: 20ms, jitter: 3ms}
  near: {capacity: 8Mbps, delay: 20ms, jitter: 3ms}
  satellite: {capacity: 8Mbps, delay: 300ms, jitter: 10ms, loss: {rate: 0.5%}}
cameras:
  - {name: shore, in: eu, path: [up]}
  - {name: ship, in: eu, path: [satellite]}
  - {name: radio, in: eu, path: [up], encode_delay: 1060ms}
  - {name: pilot, in: eu, encode_delay: 140ms}
viewers:
  - {name: aboard, in: eu, path: [satellite], watch: {cameras: shore}, deadline: 3s}
  - {name: of-ship, in: us, path: [near], watch: {cameras: ship}, deadline: 3s}
  - {name: of-radio, in: us, path: [near], watch: {cameras: radio}, deadline: 2s}
  - {name: beside-radio, in: eu, path: [near], watch: {cameras: radio}, deadline: 2s}
  - {name: of-pilot, in: us, path: [near], watch: {cameras: pilot}, deadline: 3s}
  - {name: live-of-radio, in: us, path: [near], watch: {cameras: radio}}
  - {name: live-of-ship, in: eu, path: [near], watch: {cameras: ship}}
faults:
  - {at: 25s, do: kill, relay: "camera:radio-0", for: 5s}
  - {at: 50s, do: kill, relay: "camera:ship-0", for: 5s}
  - {at: 75s, do: kill, relay: 3}
  - {at: 100s, do: drain, relay: "camera:radio-0"}
