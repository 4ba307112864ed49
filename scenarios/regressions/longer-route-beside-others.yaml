# The route grows by 100 ms, on a link that steady traffic mostly fills. The step passed for a download's queue, so a layer that overloaded the link was not blamed.
seed: 1
duration: 80s
relays: 1
links:
  up: {capacity: 200Mbps, delay: 10ms}
  v: {capacity: 3Mbps, delay: 10ms, routes: [{at: 15s, delay: 110ms}], cross: [{kind: cbr, rate: 2.18Mbps}]}
cameras:
  - {name: cam, path: [up]}
viewers:
  - {name: v, path: [v], watch: {cameras: cam}}
