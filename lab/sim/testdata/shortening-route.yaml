# Far viewers bring their credit to another relay, and their route then shortens, within an asymmetry of 2.
# A download hides that from the round trip, and clocks that NTP slews apart hide it from the Pongs.
duration: 80s
relays: 2
backbone: {delay: 2ms}
links:
  up: {delay: 1ms}
  far:
    capacity: [3Mbps, 6Mbps]
    delay: 160ms
    reverse: {delay: 80ms}
    queue: {size: [200ms, 320ms]}
    cross: [{kind: tcp, flavour: cubic, flows: 3, from: 24s}]
    routes:
      - {at: 30s, delay: 154ms, reverse_delay: 77ms}
      - {at: 33s, delay: 148ms, reverse_delay: 74ms}
      - {at: 36s, delay: 142ms, reverse_delay: 71ms}
      - {at: 39s, delay: 136ms, reverse_delay: 68ms}
      - {at: 42s, delay: 130ms, reverse_delay: 65ms}
      - {at: 45s, delay: 124ms, reverse_delay: 62ms}
      - {at: 48s, delay: 118ms, reverse_delay: 59ms}
      - {at: 51s, delay: 112ms, reverse_delay: 56ms}
      - {at: 54s, delay: 106ms, reverse_delay: 53ms}
      - {at: 57s, delay: 100ms, reverse_delay: 50ms}
      - {at: 60s, delay: 94ms, reverse_delay: 47ms}
      - {at: 63s, delay: 88ms, reverse_delay: 44ms}
      - {at: 66s, delay: 82ms, reverse_delay: 41ms}
      - {at: 69s, delay: 76ms, reverse_delay: 38ms}
cameras:
  - {name: cam, count: 6, path: [up], layers: [300kbps], encode_delay: [40ms, 160ms], clock: {drift_ppm: 500}}
viewers:
  - {name: far, count: 12, path: [far], watch: {cameras: cam}, clock: {drift_ppm: -500}}
faults:
  - {at: 20s, do: drain, relay: busiest}
