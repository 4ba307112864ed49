# The journal

One file for each design decision or bug: the problem, each option with its numbers, and what failed.
An entry tells how things stood when it was written. [The documents](../docs) describe today's product, and [the known issues](../docs/known-issues.md) say what is still open.

## Read these first

- [Virtual time](decisions/lab/virtual-time.md)
- [A frame's age, when no two clocks agree](decisions/ages/frame-age.md)
- [Acting on a late frame before it is late](decisions/ages/late-frames.md)
- [One pipeline, and a pair of bounds](decisions/cameras/one-pipeline.md)
- [The bottleneck is the unit](decisions/shared-links/progressive-filling.md)
- [How long a lease, and when to fail over](decisions/failover/lease.md)
- [A warm standby, and what else it is good for](decisions/failover/warm-standby.md)
- [Viewers go to their camera, not to the emptiest relay](decisions/cluster/placement.md)
- [One viewer](decisions/clients/one-viewer.md)
- [What forwarding costs](decisions/speed/forwarding-cost.md)

## By part

An entry is in `decisions/PART` or `bugs/PART`, with any diff that was tried and not taken beside it.
After adding one, run `scripts/journal-index`, which writes the indexes of [decisions](decisions/README.md) and [bugs](bugs/README.md).

| Part | What it covers | | |
|---|---|---|---|
| `ages` | How old a frame is, and clocks | [Decisions](decisions/README.md#ages) | [Bugs](bugs/README.md#ages) |
| `cameras` | The camera agent: reading, checking, decoding and encoding sources | [Decisions](decisions/README.md#cameras) | [Bugs](bugs/README.md#cameras) |
| `gateway` | The gateway for RTMP and SRT pilots | [Decisions](decisions/README.md#gateway) | [Bugs](bugs/README.md#gateway) |
| `publishers` | Publishers and their uplinks | [Decisions](decisions/README.md#publishers) | [Bugs](bugs/README.md#publishers) |
| `layers` | Estimating a link, choosing a layer and sending it | [Decisions](decisions/README.md#layers) | [Bugs](bugs/README.md#layers) |
| `tcp` | Video on WebSockets | [Decisions](decisions/README.md#tcp) | [Bugs](bugs/README.md#tcp) |
| `shared-links` | Viewers who share a bottleneck | [Decisions](decisions/README.md#shared-links) | [Bugs](bugs/README.md#shared-links) |
| `failover` | Failover and drains | [Decisions](decisions/README.md#failover) | [Bugs](bugs/README.md#failover) |
| `cluster` | Membership, lists, admission, zones and overload | [Decisions](decisions/README.md#cluster) | [Bugs](bugs/README.md#cluster) |
| `edges` | Relays in an office or a vessel | [Decisions](decisions/README.md#edges) | [Bugs](bugs/README.md#edges) |
| `clients` | The pages and the Go client | [Decisions](decisions/README.md#clients) | [Bugs](bugs/README.md#clients) |
| `recording` | Recordings, clips and saved video | [Decisions](decisions/README.md#recording) | [Bugs](bugs/README.md#recording) |
| `telemetry` | Positions and sharp stills | [Decisions](decisions/README.md#telemetry) | [Bugs](bugs/README.md#telemetry) |
| `access` | Tokens, sign-in, sharing and hostile input | [Decisions](decisions/README.md#access) | [Bugs](bugs/README.md#access) |
| `operations` | Running relays: settings, alerts, history and webhooks | [Decisions](decisions/README.md#operations) | [Bugs](bugs/README.md#operations) |
| `speed` | What a viewer costs a relay | [Decisions](decisions/README.md#speed) | |
| `lab` | The simulator, the checker and the tests | [Decisions](decisions/README.md#lab) | [Bugs](bugs/README.md#lab) |
