# Three relays on one machine. In this folder:
#   steadycast token keygen && mkdir keys && mv steadycast.pub keys/
#   export HOST_IP=192.168.1.20 STEADYCAST_SECRET=$(steadycast token secret)
#   docker compose up --build
# HOST_IP is this machine's address, as cameras and viewers reach it.
# On other machines, give `steadycast camera` and `watch` --plain-http.

x-relay: &relay
  build: {context: .., dockerfile: deploy/Dockerfile}
  read_only: true
  restart: unless-stopped
  stop_grace_period: 40s # for the drain, handing on the history, and the last save

x-settings: &settings
  STEADYCAST_KEYS: /keys/steadycast.pub
  STEADYCAST_STATE_DIR: /state
  STEADYCAST_SECRET: ${STEADYCAST_SECRET:?make one with steadycast token secret}
  STEADYCAST_PLAIN_HTTP: "true" # tokens are as safe as this network; beyond a trial, use HTTPS
  STEADYCAST_PEERS: http://${HOST_IP:?set it to the address of this machine}:8081,http://${HOST_IP}:8082,http://${HOST_IP}:8083
  STEADYCAST_BUS_LISTEN: :6222
  STEADYCAST_BUS_ROUTES: relay-1:6222,relay-2:6222,relay-3:6222
  STEADYCAST_ADMIN: :9189

volumes: {state-1: {}, state-2: {}, state-3: {}}

# The keys are mounted as a folder, since a file that is mounted alone stays as it was when it is replaced.
services:
  relay-1:
    <<: *relay
    volumes: ["./keys:/keys:ro", "state-1:/state"]
    ports: ["8081:8080", "8181:8189", "8181:8189/udp"]
    environment: {<<: *settings, STEADYCAST_URL: "http://${HOST_IP}:8081", STEADYCAST_ADVERTISE: "${HOST_IP}:8181"}
  relay-2:
    <<: *relay
    volumes: ["./keys:/keys:ro", "state-2:/state"]
    ports: ["8082:8080", "8182:8189", "8182:8189/udp"]
    environment: {<<: *settings, STEADYCAST_URL: "http://${HOST_IP}:8082", STEADYCAST_ADVERTISE: "${HOST_IP}:8182"}
  relay-3:
    <<: *relay
    volumes: ["./keys:/keys:ro", "state-3:/state"]
    ports: ["8083:8080", "8183:8189", "8183:8189/udp"]
    environment: {<<: *settings, STEADYCAST_URL: "http://${HOST_IP}:8083", STEADYCAST_ADVERTISE: "${HOST_IP}:8183"}
