# A hotel that lets through nothing but TCP to the page's port. The Go viewers are told to use a WebSocket, and the
# browser has to find that out. Half way through, the relay that feeds them is killed.
#
#     steadycast drill scenarios/only-tcp.yaml
#
# In sim the browser is one more Go viewer.
name: only-tcp
seed: 1
duration: 150s
relays: 3
links:
  hotel: {capacity: 5Mbps, delay: 20ms}
cameras:
  - {name: mast}
viewers:
  - {name: browser, client: chromium, carrier: websocket, count: 1, path: [hotel], watch: {cameras: mast}, join: {at: 2s, over: 4s}}
  - {name: go, carrier: websocket, count: 4, path: [hotel], watch: {cameras: mast}, join: {at: 2s, over: 4s}}
faults:
  - {at: 75s, do: kill, relay: busiest, for: 20s}
