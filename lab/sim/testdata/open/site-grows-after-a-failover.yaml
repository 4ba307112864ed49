# NATS goes, then the relay of a site whose link is thinner than stated. Six who are left climb to the top layer, and six more come.
# Pictures freeze, and then most are on the base layer until some 50 s after they came.
seed: 3
duration: 160s
relays: 3
links:
  mast: {capacity: 20Mbps, delay: 10ms}
  office: {shared: true, capacity: 7Mbps, delay: 2ms, queue: {kind: droptail, size: 100ms}}
sites: [{name: office, capacity: 20Mbps}]
cameras:
  - {name: drone, path: [mast], layers: [150kbps, 400kbps, 900kbps], declares_layers: true}
viewers:
  - {name: crew, count: 6, path: [office], watch: {cameras: drone}}
  - {name: gone, count: 6, path: [office], watch: {cameras: drone}, leave: {at: 55s}}
  - {name: late, count: 6, path: [office], watch: {cameras: drone}, join: {at: 80s, over: 500ms}}
faults:
  - {at: 35s, do: control_down}
  - {at: 40s, do: kill, relay: busiest}
