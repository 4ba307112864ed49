# A camera that sends SRT at its default latency, watched over a thin link by a real browser and four Go viewers.
# A drill's cameras are synthetic, so encode_delay stands in for the source, SRT's 120 ms and the agent. With the real
# agent on a busy host, pictures reached the relay 210 to 244 ms old: 215 is usual, and this is about the worst.
name: field-srt
seed: 1
duration: 150s
relays: 1
links:
  thin: {capacity: 2.5Mbps, delay: 40ms}
cameras:
  - {name: srt, encode_delay: 240ms}
viewers:
  - {name: srt-browser, client: chromium, count: 1, path: [thin], watch: {cameras: srt}, join: {at: 2s, over: 4s}}
  - {name: srt-go, count: 4, path: [thin], watch: {cameras: srt}, join: {at: 2s, over: 4s}}
