# Cameras with two uplinks.
name: two-modems-drone
duration: 300s
relays: 3
links:
  desk: {capacity: 30Mbps, delay: 15ms}
  verizon: {trace: ../../traces/Verizon-LTE-driving.up, delay: 25ms, queue: {kind: droptail, size: 500ms}}
  att: {trace: ../../traces/ATT-LTE-driving-2016.up, delay: 25ms, queue: {kind: droptail, size: 500ms}}
  dish: 
    capacity: 10Mbps
    delay: 25ms
    jitter: 3ms
    loss: {rate: 0.5%, burst: 3}
    queue: {kind: droptail, size: 150ms}
    steps: [{at: 12s, capacity: 8.3Mbps}, {at: 27s, capacity: 12.0Mbps}, {at: 42s, capacity: 6.5Mbps}, {at: 57s, capacity: 5.9Mbps}, {at: 72s, capacity: 13.6Mbps}, {at: 87s, capacity: 15.2Mbps}, {at: 102s, capacity: 4.4Mbps}, {at: 117s, capacity: 15.2Mbps}, {at: 132s, capacity: 14.6Mbps}, {at: 147s, capacity: 6.8Mbps}, {at: 162s, capacity: 6.1Mbps}, {at: 177s, capacity: 16.0Mbps}, {at: 192s, capacity: 9.3Mbps}, {at: 207s, capacity: 14.9Mbps}, {at: 222s, capacity: 8.2Mbps}, {at: 237s, capacity: 13.0Mbps}, {at: 252s, capacity: 7.0Mbps}, {at: 267s, capacity: 10.0Mbps}, {at: 282s, capacity: 9.5Mbps}, {at: 297s, capacity: 12.7Mbps}]
    routes: [{at: 12067ms, delay: 51ms}, {at: 12217ms, delay: 19ms}, {at: 27081ms, delay: 84ms}, {at: 27231ms, delay: 29ms}, {at: 42099ms, delay: 71ms}, {at: 42249ms, delay: 22ms}, {at: 57064ms, delay: 78ms}, {at: 57214ms, delay: 27ms}, {at: 72115ms, delay: 70ms}, {at: 72265ms, delay: 28ms}, {at: 87125ms, delay: 70ms}, {at: 87275ms, delay: 23ms}, {at: 102124ms, delay: 80ms}, {at: 102274ms, delay: 22ms}, {at: 117063ms, delay: 67ms}, {at: 117213ms, delay: 23ms}, {at: 132108ms, delay: 82ms}, {at: 132258ms, delay: 24ms}, {at: 147081ms, delay: 61ms}, {at: 147231ms, delay: 26ms}, {at: 162063ms, delay: 60ms}, {at: 162213ms, delay: 20ms}, {at: 177125ms, delay: 67ms}, {at: 177275ms, delay: 26ms}, {at: 192131ms, delay: 78ms}, {at: 192281ms, delay: 20ms}, {at: 207113ms, delay: 75ms}, {at: 207263ms, delay: 29ms}, {at: 222106ms, delay: 78ms}, {at: 222256ms, delay: 30ms}, {at: 237117ms, delay: 80ms}, {at: 237267ms, delay: 20ms}, {at: 252119ms, delay: 74ms}, {at: 252269ms, delay: 28ms}, {at: 267095ms, delay: 77ms}, {at: 267245ms, delay: 32ms}, {at: 282105ms, delay: 86ms}, {at: 282255ms, delay: 28ms}, {at: 297119ms, delay: 71ms}, {at: 297269ms, delay: 23ms}]
    outages: [{at: 12000ms, for: 67ms}, {at: 27000ms, for: 81ms}, {at: 36480ms, for: 1396ms}, {at: 42000ms, for: 99ms}, {at: 57000ms, for: 64ms}, {at: 62634ms, for: 1064ms}, {at: 72000ms, for: 115ms}, {at: 87000ms, for: 125ms}, {at: 91720ms, for: 949ms}, {at: 102000ms, for: 124ms}, {at: 117000ms, for: 63ms}, {at: 126860ms, for: 1033ms}, {at: 132000ms, for: 108ms}, {at: 147000ms, for: 81ms}, {at: 153969ms, for: 1432ms}, {at: 162000ms, for: 63ms}, {at: 177000ms, for: 125ms}, {at: 187482ms, for: 1439ms}, {at: 192000ms, for: 131ms}, {at: 207000ms, for: 113ms}, {at: 215662ms, for: 1038ms}, {at: 222000ms, for: 106ms}, {at: 237000ms, for: 117ms}, {at: 242404ms, for: 1401ms}, {at: 252000ms, for: 119ms}, {at: 267000ms, for: 95ms}, {at: 277386ms, for: 1150ms}, {at: 282000ms, for: 105ms}, {at: 297000ms, for: 119ms}]
cameras:
  - {name: cam-two-lte, count: 8, paths: [[verizon], [att]], declares_layers: true}
  - {name: cam-dish-lte, count: 4, paths: [[dish], [verizon]], declares_layers: true}
viewers:
  - {name: two-lte, count: 16, path: [desk], watch: {cameras: cam-two-lte}}
  - {name: dish-lte, count: 8, path: [desk], watch: {cameras: cam-dish-lte}}
