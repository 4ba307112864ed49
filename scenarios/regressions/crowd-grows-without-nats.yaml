# Newcomers trickle in while NATS is away. A relay that held many of the leftovers took itself for overloaded, and took them back all at once.
name: crowd-grows-without-nats
seed: 3085726598
duration: 100s
relays: 3
links:
  uplink: {shared: true, capacity: 39673kbps, delay: 16ms, queue: {kind: droptail, size: 277ms}}
  cam: {capacity: 20000kbps, delay: 14ms}
  crowd: {capacity: [20Mbps, 80Mbps], delay: 2ms, jitter: 1.7ms, batch: 5ms}
cameras:
  - {name: cam, path: [cam], count: 10}
viewers:
  - {name: crowd, path: [uplink, crowd], watch: {cameras: cam, zipf: 1}, count: 43}
  - {name: late, path: [uplink, crowd], watch: {cameras: cam, zipf: 1}, count: 15, join: {at: 54.5s, over: 29s}}
faults:
  - {at: 40s, do: control_down}
