# A whole site: see docs/guides/whole-site.md. No secret goes in this file.

# Built from deploy/Dockerfile, and pushed to your own registry.
image:
  relay: ""
  gateway: ""
  pullSecrets: [] # names

# The content of steadycast.pub, from `steadycast token keygen`. A change needs no restart.
publicKeys: ""
# The https:// URLs of issuers' keys, beside those.
keyURLs: []

acme:
  # Your authority's directory. By giving it, you accept its terms. Without it, give relays.tlsSecretName.
  directory: ""
  email: ""
# The root of a private authority, as PEM, to trust beside the public ones.
trustedRoots: ""

# Empty takes each pod's region and zone from its node's labels, which needs Kubernetes 1.35.
# Otherwise, one REGION/ZONE for the whole site, such as eu/a.
zone: ""

# With a bucket, such as https://s3.example.com/BUCKET, gateways record to it and relays serve the recordings.
store: ""

# See docs/guides/signing-in.md.
signIn:
  issuer: ""
  clientID: ""
  # What each group may do, such as inspectors: {watch: [turbine-*]}. A change needs no restart.
  # Helm renames a group such as 007 or no, so for a name like a number or a boolean, give the file of groups as text:
  # after `groups: |`, or by --set-file signIn.groups=groups.yaml.
  groups:

relays:
  # Each relay's own name in DNS, and the static address of its load balancer. Add and remove only at the end.
  list: []
  #  - {name: relay-1.example.com, address: 203.0.113.1}
  #  - {name: relay-2.example.com, address: 203.0.113.2, annotations: {}}
  # A name that leads to any relay that is ready, for people to open.
  shared: {}
  #  {name: video.example.com, address: 203.0.113.10}
  # Its keys become the relays' environment. It has STEADYCAST_SECRET, and if need be AWS_ACCESS_KEY_ID,
  # AWS_SECRET_ACCESS_KEY, STEADYCAST_WEBHOOK_SECRET, STEADYCAST_ACME_EAB and STEADYCAST_OTHER_SECRET.
  secretName: steadycast-relays
  # In place of ACME: a kubernetes.io/tls Secret that covers all the names above.
  tlsSecretName: ""
  # Any other key of deploy/steadycast.yaml, such as capacity: 600 or share: true.
  settings: {}
  # Both the request and the limit, since a relay plans by its limit.
  cores: 2
  memory: 2Gi
  storage: {size: 2Gi, className: ""}
  nodeSelector: {}
  tolerations: []
  podAnnotations: {}

gateways:
  replicas: 2
  # The name that pilots call, and the static address of its load balancer. RTMPS needs the name.
  shared: {}
  #  {name: gateway.example.com, address: 203.0.113.20}
  # As for relays. It has STEADYCAST_GATEWAY_SECRET and STEADYCAST_TOKEN, and if need be the store's keys and STEADYCAST_ACME_EAB.
  # A new token is taken up with no restart.
  secretName: steadycast-gateways
  tlsSecretName: ""
  # Take posted positions on port 443. It needs a certificate.
  telemetry: false
  # How long a gateway that is stopping keeps its pilots. Make it as long as a flight, and an upgrade hangs up on none.
  drainSeconds: 1800
  # Any other flag of `steadycast gateway`, such as layers: motion or record-keep: 720h.
  flags: {}
  cores: 4
  memory: 4Gi
  # With a store, recordings wait here until it has them.
  storage: {size: 50Gi, className: ""}
  nodeSelector: {}
  tolerations: []
  podAnnotations: {}

# Gateways that take no pilots, and transcode for the others of their zone: see docs/guides/sharing-transcoding.md.
# They have the gateways' image and Secret, and no disk. Both kinds are spread over all zones, so have a gateway and two of these for each.
transcoders:
  replicas: 0
  flags: {}
  cores: 8
  memory: 4Gi
  nodeSelector: {}
  tolerations: []
  podAnnotations: {}

# For every load balancer. Each must pass TCP and UDP on one address, unchanged.
loadBalancers:
  className: ""
  annotations: {}
  # Ask for each address by loadBalancerIP. Turn it off if your cloud takes addresses by annotations instead.
  requestAddress: true

# Only pods of this namespace may reach the admin ports, which ask for no token. Empty admits none.
monitoringNamespace: ""
