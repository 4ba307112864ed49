# An office joins a relay that reads its reports late for a moment in every ramp. It must still climb.
name: crowd-read-late
seed: 1
duration: 45s
relays: 1
links:
  up: {capacity: 10Mbps, delay: 10ms}
  office: {shared: true, capacity: 200Mbps, delay: 10ms, queue: {kind: droptail, size: 100ms}}
  desk: {capacity: [40Mbps, 80Mbps], delay: 1ms}
cameras:
  - {name: cam, count: 3, path: [up]}
viewers:
  - {name: office, count: 12, path: [office, desk], watch: {cameras: cam}, join: {at: 0s, over: 5s}}
faults:
  - {at: 1s, do: slow_feedback, relay: 0, for: 300ms, lag: 120ms}
  - {at: 3s, do: slow_feedback, relay: 0, for: 300ms, lag: 120ms}
  - {at: 5s, do: slow_feedback, relay: 0, for: 300ms, lag: 120ms}
  - {at: 7s, do: slow_feedback, relay: 0, for: 300ms, lag: 120ms}
  - {at: 9s, do: slow_feedback, relay: 0, for: 300ms, lag: 120ms}
  - {at: 11s, do: slow_feedback, relay: 0, for: 300ms, lag: 120ms}
  - {at: 13s, do: slow_feedback, relay: 0, for: 300ms, lag: 120ms}
  - {at: 15s, do: slow_feedback, relay: 0, for: 300ms, lag: 120ms}
  - {at: 17s, do: slow_feedback, relay: 0, for: 300ms, lag: 120ms}
  - {at: 19s, do: slow_feedback, relay: 0, for: 300ms, lag: 120ms}
  - {at: 21s, do: slow_feedback, relay: 0, for: 300ms, lag: 120ms}
  - {at: 23s, do: slow_feedback, relay: 0, for: 300ms, lag: 120ms}
  - {at: 25s, do: slow_feedback, relay: 0, for: 300ms, lag: 120ms}
  - {at: 27s, do: slow_feedback, relay: 0, for: 300ms, lag: 120ms}
  - {at: 29s, do: slow_feedback, relay: 0, for: 300ms, lag: 120ms}
  - {at: 31s, do: slow_feedback, relay: 0, for: 300ms, lag: 120ms}
  - {at: 33s, do: slow_feedback, relay: 0, for: 300ms, lag: 120ms}
  - {at: 35s, do: slow_feedback, relay: 0, for: 300ms, lag: 120ms}
  - {at: 37s, do: slow_feedback, relay: 0, for: 300ms, lag: 120ms}
  - {at: 39s, do: slow_feedback, relay: 0, for: 300ms, lag: 120ms}
  - {at: 41s, do: slow_feedback, relay: 0, for: 300ms, lag: 120ms}
  - {at: 43s, do: slow_feedback, relay: 0, for: 300ms, lag: 120ms}
