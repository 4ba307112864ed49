# Cameras and viewers with two paths: one dies, returns, is absent at first, is far, narrow or lossy, or is metered. Relays fail meanwhile.
name: two-paths
duration: 150s
relays: 3
links:
  desk: {capacity: 30Mbps, delay: 15ms}
  near: {capacity: 8Mbps, delay: 20ms}
  slower: {capacity: 8Mbps, delay: 45ms}
  far: {capacity: 8Mbps, delay: 110ms}
  dies: {capacity: 8Mbps, delay: 15ms, outages: [{at: 20s, for: 1s}, {at: 45s, for: 55s}]}
  late: {capacity: 8Mbps, delay: 15ms, outages: [{at: 0s, for: 30s}]}
  narrow: {capacity: 500kbps, delay: 10ms}
  lossy: {capacity: 8Mbps, delay: 10ms, loss: {rate: 10%}}
  shallow: {capacity: 1Mbps, delay: 5ms, queue: {kind: droptail, size: 15ms}}
cameras:
  - {name: cam, count: 2, path: [desk]}
  - {name: cam-dies, count: 3, paths: [[dies], [slower]]}
  - {name: cam-in-turn, count: 2, paths: [[late], [dies]]}
  - {name: cam-metered, count: 3, paths: [[dies], [near]], metered: true}
  - {name: cam-far, paths: [[dies], [far]]}
  - {name: cam-narrow, paths: [[narrow], [slower]]}
  - {name: cam-lossy, paths: [[lossy], [slower]]}
  - {name: cam-shallow, paths: [[shallow], [slower]]}
viewers:
  - {name: of-dies, count: 3, path: [desk], watch: {cameras: cam-dies}}
  - {name: of-in-turn, count: 2, path: [desk], watch: {cameras: cam-in-turn}}
  - {name: of-metered, count: 3, path: [desk], watch: {cameras: cam-metered}}
  - {name: of-far, path: [desk], watch: {cameras: cam-far}}
  - {name: of-narrow, path: [desk], watch: {cameras: cam-narrow}}
  - {name: of-lossy, path: [desk], watch: {cameras: cam-lossy}}
  - {name: of-shallow, path: [desk], watch: {cameras: cam-shallow}}
  - {name: dies, count: 3, paths: [[dies], [slower]], watch: {cameras: cam}}
  - {name: in-turn, count: 2, paths: [[late], [dies]], watch: {cameras: cam}}
  - {name: metered, count: 3, paths: [[dies], [near]], metered: true, watch: {cameras: cam}}
  - {name: far, count: 2, paths: [[dies], [far]], watch: {cameras: cam}}
  - {name: narrow, count: 2, paths: [[narrow], [slower]], watch: {cameras: cam}}
  - {name: lossy, count: 2, paths: [[lossy], [slower]], watch: {cameras: cam}}
  - {name: shallow, count: 2, paths: [[shallow], [slower]], watch: {cameras: cam}}
faults:
  - {at: 60s, do: kill, relay: 0, for: 10s}
  - {at: 80s, do: kill, relay: 1, for: 10s}
  - {at: 120s, do: drain, relay: 2}
