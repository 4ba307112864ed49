# An office with IPv6 was not known for one crowd

**Found by** a review.

**Cause.** Viewers were grouped by their whole address. IPv6 has no NAT, so each computer was a group of its own, and the shared uplink had to be inferred.

**Fix.** IPv6 viewers are grouped by their /64. Addresses of a translator's well-known prefix, 64:ff9b::/32, are IPv4 clients, and stay apart.

**Tests.** `TestViewersOfOneIPv6NetworkAreOneCrowd`. No crowd was run with real IPv6 addresses.

**Cost.** During a rolling upgrade, earlier relays name these groups differently, so they do not count each other's IPv6 viewers as one group.
