name: every-key
seed: 3
duration: 90s
relays: 3
relay_capacity: 50
backbone: {delay: 4ms}
links:
  site:
    shared: true
    nat: false
    capacity: 40Mbps
    steps: [{at: 1m, capacity: 20Mbps}]
    delay: 12ms
    queue: {kind: fq_codel, size: 80ms}
    cross:
      - {kind: cbr, rate: 1Mbps, from: 10s, until: 20s}
      - {kind: onoff, rate: 2Mbps, burst: 1s, idle: 4s}
      - {kind: tcp, flows: 2}
    outages: [{at: 70s, for: 1s}]
    reverse: {capacity: 5Mbps, loss: {rate: 1%}}
  radio:
    capacity: [2Mbps, 9Mbps]
    jitter: 2ms
    batch: 6ms
    loss: {rate: 0.5%, burst: 2}
    reorder: 0.2%
    duplicate: 0.1%
  cell: {trace: tiny.down, delay: 25ms}
cameras:
  - name: mast
    count: 2
    path: [cell]
    layers: [250kbps, 1.5Mbps]
    fps: 25
    frame_spread: 10%
    keyframe_ratio: 3
    keyframe_every: 2s
    keyframes_on_request: false
    encode_delay: 20ms
    still: [{at: 5s, for: 10s, share: 20%}]
    declares_layers: true
    clock: {offset: -3s, drift_ppm: 50}
viewers:
  - name: crew
    count: 4
    path: [site, radio]
    watch: {cameras: mast, zipf: 1.2}
    join: {at: 1s, over: 0s}
    leave: {at: 80s}
    rebind_every: 30s
    hop_every: 40s
    reports_per_second: 10
    clock: {offset: [-1s, 1s]}
faults:
  - {at: 10s, do: kill, relay: "camera:mast-1", for: 5s}
  - {at: 20s, do: pause, relay: random, count: 2, for: 1s}
  - {at: 30s, do: isolate, relay: 1, from: viewers, direction: inbound, for: 4s}
  - {at: 40s, do: stall, relay: busiest, for: 5s, each: 100ms, every: 1s}
  - {at: 50s, do: slow_feedback, relay: 0, for: 5s, lag: 200ms}
  - {at: 60s, do: drain, relay: 2}
  - {at: 70s, do: control_down, for: 10s}
