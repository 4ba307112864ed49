# RFC 8867 §5.7: two flows share a link with ten people browsing. Each page of RFC 8868 is
# 1.2 MB over TCP; here it is a burst of as many bytes on average, which does not back off.
name: rfc8867-5.7-short-tcp
seed: 1
duration: 300s
relays: 1
links:
  up: {capacity: 20Mbps, delay: 5ms}
  neck:
    shared: true
    capacity: 4.67Mbps
    delay: 50ms
    jitter: 5ms
    cross: [&browser {kind: onoff, rate: 600kbps, burst: 16s, idle: 10s},
            *browser, *browser, *browser, *browser, *browser, *browser, *browser, *browser, *browser]
cameras:
  - {name: cam, count: 2, path: [up]}
viewers:
  - {name: pair, count: 2, path: [neck], watch: {cameras: cam}, join: {at: 5s, over: 0s}, leave: {at: 299s}}
