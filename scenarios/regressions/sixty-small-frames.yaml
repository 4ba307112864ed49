# At 60 frames a second on a thin link, a full packet of padding waited for longer than the gap between two frames.
# Trains never reached their rate, so no trial reached a verdict, and these viewers stayed on the base layer.
seed: 1
duration: 60s
relays: 1
links:
  up: {capacity: 3Mbps, delay: 10ms}
  thin: {capacity: [560kbps, 700kbps], delay: [5ms, 20ms]}
cameras:
  - {name: cam, path: [up], layers: [180kbps, 420kbps], fps: 60}
viewers:
  - {name: thin, count: 4, path: [thin], watch: {cameras: cam}}
