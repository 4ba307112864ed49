# A relay's settings: steadycast relay --config steadycast.yaml
#
# Each key is the name of a flag. A flag wins over the environment, as in
# STEADYCAST_TLS_CERT, and the environment wins over this file. What is commented
# out is an example; the rest is the default, or is needed.

### Addresses

# For the pages, the API and offers.
listen: ":8080"
# Where clients and other relays reach that port. In a cluster it is this relay's
# name: it must lead to this relay alone, not to a load balancer.
#url: https://relay-1.example.com

# For video, over UDP, and over TCP for stock WebRTC clients whose network blocks UDP.
udp: ":8189"
# Where clients reach that port, if not at this machine's own addresses: behind a
# NAT, in a container, on most clouds. Best first, each with a port if that differs.
#advertise: [203.0.113.7]

# For /metrics and /debug/pprof/, which ask for no token. Keep it private.
#admin: 127.0.0.1:9189

### Access

# One or more public keys, from `steadycast token keygen`. A change applies within
# two seconds, and removing a key ends the sessions that it let in.
# It may also be a JWKS: a file, or an issuer's https:// URL. Give a list for several.
keys: /etc/steadycast/steadycast.pub
# In place of keys: let anybody watch, publish and operate.
#open: true
# Where this relay keeps revocations, the history of viewings, and webhooks that wait.
# `steadycast token revoke` needs it on every relay. steadycast.service sets it.
#state-dir: /var/lib/steadycast

# Serve HTTPS. Without it, tokens are taken only from this machine, as from a proxy here that adds it.
#tls-cert: /etc/steadycast/fullchain.pem
#tls-key: /etc/steadycast/privkey.pem
# Take and send tokens over plain HTTP between machines, as from a proxy elsewhere that
# adds HTTPS. They are then only as safe as that network.
#plain-http: true

### Certificates

# In place of tls-cert: get one for the name in url, and renew it. You thereby accept the authority's terms.
# It needs a secret and a state-dir. See docs/guides/certificates.md.
#acme: https://acme.example.com/directory
# More names, such as one that leads to any of the relays.
#acme-names: [video.example.com]
# Port 80 of each name must lead here, or here on another relay of the cluster.
#acme-listen: ":80"
#acme-email: ops@example.com
# Only if the authority has given you one. Prefer STEADYCAST_ACME_EAB to a file that others can read.
#acme-eab: ID:KEY

### Signing in

# Let people sign in to the pages by OpenID Connect, as a public client. See docs/guides/signing-in.md.
#oidc-issuer: https://login.example.com
#oidc-client-id: steadycast-pages
# What each of the provider's groups may do. A change applies within two seconds.
#oidc-groups: /etc/steadycast/groups.yaml
# Only if the provider needs other scopes, or has names or groups in other claims.
#oidc-scope: openid email offline_access groups
#oidc-name-claim: email
#oidc-groups-claim: groups

### Cluster

# From `steadycast token secret`, and the same on all relays. Whoever has it can
# see every camera, so prefer STEADYCAST_SECRET to a file that others can read.
#secret: the-same-long-secret-on-every-relay
# A second one to accept, only while the secret is being changed.
#other-secret: the-next-or-the-last-long-secret
# Other relays, which are then found without NATS. This one may be listed too.
#peers: [https://relay-2.example.com, https://relay-3.example.com]
# The most viewers to carry, a dead neighbour's included.
capacity: 600
# The most that this host can send, if its network has a limit.
#egress: 1Gbps
# The most loops to carry video on, if not one for each core. Those that are not needed sleep.
#loops: 4
# Where this relay is, as REGION/ZONE. Cameras then stay in their region, standbys go
# to another zone, and relays take cameras in proportion to their capacity.
#zone: eu/a

# A few relays need no NATS servers but those embedded in them, joined like this...
#bus-listen: ":6222"
#bus-advertise: relay-1.example.com:6222
#bus-routes: [relay-2.example.com:6222, relay-3.example.com:6222]
# ...while for a fleet, run three, and give these in place of the above.
#nats: [tls://nats-1.example.com, tls://nats-2.example.com, tls://nats-3.example.com]
#nats-creds: /etc/steadycast/relay.creds
# Where no address is used twice, as under an autoscaler: leave the cluster for good at SIGTERM.
#remove-on-stop: true

### Edge

# For the two relays of an office or a vessel, which only dial out: see docs/guides/edges.md.
# Their secret and peers are their own, and never the cluster's. They need a state-dir.
#upstream: [https://relay-1.example.com, https://relay-2.example.com]
#edge-token: /etc/steadycast/edge.token

### Viewers

# Viewers who share an uplink: a name, their public addresses, and what the link
# has for video, if you know. Relays find such groups by themselves, but do better
# when told. Give all relays the same list.
#sites: [office 203.0.113.0/24 900Mbps, depot 198.51.100.7 198.51.100.9]

# Your word that no path takes over so many times as long toward a viewer as back. Far viewers need it: see docs/guides/far-viewers.md.
#max-asymmetry: 2

# Let viewers choose a picture that is marked DELAYED, and up to this old, where a live one cannot be had. 0 refuses: see docs/guides/delayed.md.
#max-delay: 3s

# Where cameras upload their recordings. Its keys are in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
#store: https://s3.eu-west-1.amazonaws.com/BUCKET
# Let groups that may share make links, and record every download. The relay's keys must then
# be allowed to write to the store, under steadycast.shared/ alone. See docs/guides/sharing.md.
#share: true

### History and webhooks

# The memory for the history of viewings: see docs/guides/history.md.
#history-mb: 64

# Where to post when a camera comes up, goes down or is late: see docs/guides/webhooks.md. Give all relays the same.
# Make the secret with: echo whsec_$(openssl rand -base64 32)
#webhook: https://portal.example.com/hooks/steadycast
#webhook-secret: whsec_SECRET

### Output

log-level: info # or debug, warn, error
log-format: text # or json
# Print the addresses listened on as a line of JSON, for whoever asked for port 0.
#announce: true

### Testing

# Ask calm viewers for fewer reports at any load, as a busy relay does. It is for trying a client, and slows failovers.
#always-thrifty: true
