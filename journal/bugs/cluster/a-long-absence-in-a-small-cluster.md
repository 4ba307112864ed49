# A small cluster found a returning camera late, and so did a relay that had been cut off

Found by a tester of the relays' failover, on real processes.

**How it showed.** With four relays and no NATS, a camera that had been off for 45 s had a picture 2.0 to 3.4 s after its return, in 9 returns of 16.
A viewer whose relay had been cut off from the others for 45 s had its picture up to 3 s after the healing.

**Cause.** The search for a missing camera slows to one sweep in 5 s. [The earlier fix](a-long-absence-without-nats.md) kept it quick only in clusters of more than five.
And when a cut heals, NATS has no news of a camera that never moved.

**Fix.** Without NATS, a cluster of any size is swept every 400 ms. A peer that answers after a silence brings the next sweep forward, and sweeps stay that quick for 2 s (`relay/cascade.go`).

**Tests.** `TestASmallClusterIsSweptAsOftenAsALargeOne`, and `TestARelayThatWasLongCutOffFindsItsCameraInTime`, where 10 seeds of 20 took 2.4 to 4.0 s, and now none takes 2.

**What it cost.** While NATS is down, a relay of a small cluster makes up to 10 refused offers a second for each missing camera that is waited for. It does so with NATS too, for 2 s after a peer is back.
They take turns with the others, within 500 a second.
