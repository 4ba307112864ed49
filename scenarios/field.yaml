# Links that inspectors really have, each with a real browser and four Go viewers. A number in a name is the round trip.
# All nine browsers at once need a large, quiet machine, so take a few at a time:
#
#     steadycast drill scenarios/field.yaml --only 'clean-*' --browser firefox
#
# Each link has a camera of its own, so that no viewer's keyframes are those of another link's troubles.
name: field
seed: 1
duration: 150s
relays: 1
links:
  clean-40: {capacity: 5Mbps, delay: 20ms}
  clean-250: {capacity: 5Mbps, delay: 125ms}
  clean-300: {capacity: 5Mbps, delay: 150ms}
  clean-400: {capacity: 5Mbps, delay: 200ms}
  loss-150: {capacity: 5Mbps, delay: 75ms, loss: {rate: 1%}}
  bursts-200: {capacity: 5Mbps, delay: 100ms, loss: {rate: 2%, burst: 3}}
  jitter: {capacity: 5Mbps, delay: 35ms, jitter: 9ms, jitter_reorders: true} # spread as widely as 0 to 30 ms
  cubic: {capacity: 6Mbps, delay: 20ms, queue: {kind: droptail, size: 200ms}, cross: [{kind: tcp, flavour: cubic}]}
  tmobile: {trace: ../traces/TMobile-LTE-short.down, delay: 25ms, queue: {kind: droptail, size: 500ms}} # see docs/reference/scenarios.md
cameras:
  - {name: clean-40}
  - {name: clean-250}
  - {name: clean-300}
  - {name: clean-400}
  - {name: loss-150}
  - {name: bursts-200}
  - {name: jitter}
  - {name: cubic}
  - {name: tmobile}
viewers:
  - {name: clean-40-browser, client: chromium, count: 1, path: [clean-40], watch: {cameras: clean-40}, join: {at: 2s, over: 4s}}
  - {name: clean-40-go, count: 4, path: [clean-40], watch: {cameras: clean-40}, join: {at: 2s, over: 4s}}
  - {name: clean-250-browser, client: chromium, count: 1, path: [clean-250], watch: {cameras: clean-250}, join: {at: 2s, over: 4s}}
  - {name: clean-250-go, count: 4, path: [clean-250], watch: {cameras: clean-250}, join: {at: 2s, over: 4s}}
  - {name: clean-300-browser, client: chromium, count: 1, path: [clean-300], watch: {cameras: clean-300}, join: {at: 2s, over: 4s}}
  - {name: clean-300-go, count: 4, path: [clean-300], watch: {cameras: clean-300}, join: {at: 2s, over: 4s}}
  - {name: clean-400-browser, client: chromium, count: 1, path: [clean-400], watch: {cameras: clean-400}, join: {at: 2s, over: 4s}}
  - {name: clean-400-go, count: 4, path: [clean-400], watch: {cameras: clean-400}, join: {at: 2s, over: 4s}}
  - {name: loss-150-browser, client: chromium, count: 1, path: [loss-150], watch: {cameras: loss-150}, join: {at: 2s, over: 4s}}
  - {name: loss-150-go, count: 4, path: [loss-150], watch: {cameras: loss-150}, join: {at: 2s, over: 4s}}
  - {name: bursts-200-browser, client: chromium, count: 1, path: [bursts-200], watch: {cameras: bursts-200}, join: {at: 2s, over: 4s}}
  - {name: bursts-200-go, count: 4, path: [bursts-200], watch: {cameras: bursts-200}, join: {at: 2s, over: 4s}}
  - {name: jitter-browser, client: chromium, count: 1, path: [jitter], watch: {cameras: jitter}, join: {at: 2s, over: 4s}}
  - {name: jitter-go, count: 4, path: [jitter], watch: {cameras: jitter}, join: {at: 2s, over: 4s}}
  - {name: cubic-browser, client: chromium, count: 1, path: [cubic], watch: {cameras: cubic}, join: {at: 2s, over: 4s}}
  - {name: cubic-go, count: 4, path: [cubic], watch: {cameras: cubic}, join: {at: 2s, over: 4s}}
  - {name: tmobile-browser, client: chromium, count: 1, path: [tmobile], watch: {cameras: tmobile}, join: {at: 2s, over: 4s}}
  - {name: tmobile-go, count: 4, path: [tmobile], watch: {cameras: tmobile}, join: {at: 2s, over: 4s}}
