# Ten latecomers join six on the top layer, behind a plain queue and with no address in common. Most are low for 40 s, and then climb together.
seed: 7
duration: 110s
relays: 3
links:
  mast: {capacity: 20Mbps, delay: 10ms}
  office: {shared: true, nat: false, capacity: 28Mbps, delay: 15ms, queue: {kind: droptail, size: 100ms}}
cameras:
  - {name: drone, count: 3, path: [mast], declares_layers: true}
viewers:
  - {name: crew, count: 6, path: [office], watch: {cameras: drone}}
  - {name: late, count: 10, path: [office], watch: {cameras: drone}, join: {at: 50s, over: 2s}}
