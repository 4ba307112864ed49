# A stated egress left viewers dark

**Found by** an independent test of `e0295162`, on real processes.

## How it showed

Relays were at about 60% of their `--egress`. After a drain, 5 of 16 viewers were refused as "full" for good. So were 5 or 6 when their relay was cut off from its clients only, and 2 to 4 of 24 when a region was lost. After a plain kill all had a picture.

## The cause

A relay lent seats past its limit only if `nearPeers` held one that was not ready. That list is made for comparing health, and leaves out draining relays and other regions. A relay that is cut off from its clients is ready, as far as any peer can tell.

## The fix

- A viewer who is failing over has a lent seat, whatever is believed of its relay. That is a standby which asks for video outside a handover, or an offer with the purpose `Failover`.
- Everybody has one while any known relay does not serve. `Relay.serves` is the one test of that, and health uses it too.

Lending whenever no peer has room was considered. It would end the documented refusal of newcomers at 75% on a healthy cluster.

## The test, and the cost

`TestAStatedEgressLeavesNobodyDarkWhoseRelayHasGone` has the three cases, and each fails without the fix. The three cases on real processes left nobody dark afterwards, in one run each. `make same` found no report changed.

While one relay anywhere is away, a relay over its limit lowers layers where it would have refused a viewer who insists. It still has no room for placement, so newcomers go to other relays first.
