# A whole crowd failed over as a ramp began. Its new relay left the late comers' video and the leftovers out of
# what the link was carrying, read a third of the capacity, and lowered viewers to the base layer.
name: crowd-moves-in-a-ramp
seed: 1
duration: 75s
relays: 2
backbone: {delay: 2ms}
links:
  up: {capacity: 8Mbps, delay: 15ms}
  office: {shared: true, capacity: 90Mbps, delay: 15ms, queue: {kind: droptail, size: 100ms}}
cameras:
  - {name: cam, count: 2, path: [up]}
viewers:
  - {name: office, count: 40, path: [office], watch: {cameras: cam}, join: {at: 2s, over: 4s}}
faults:
  - {at: 1s, do: drain, relay: 1, for: 20s} # so that all are on relay 0
  - {at: 54.1s, do: isolate, relay: 0, from: viewers, direction: outbound, for: 3s}
