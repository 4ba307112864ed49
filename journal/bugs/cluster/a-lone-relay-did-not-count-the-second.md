# A lone relay did not count the second

**Found by** an independent test. The chart and the cloud-init file give a lone relay a secret and no `--peers`. A second took its word and became ready. The first gave complete lists without the second's cameras, and confirmed revocations that the second lacked.

**Cause.** Whether a relay was in a cluster followed from its settings alone, yet it answered peers as a member.

**Fix.** `Server.meet` counts a peer before any answer on which that may become ready, and from then on the relay is in a cluster. The file `joined` carries that over a restart with the same settings. A relay that has no name refuses the peer. Refusing every such peer was rejected, since the chart would then wait for ever for the new pod before it restarted the old.

**Test.** `TestALoneRelayCountsOneThatItHasAnswered`.

**Cost.** A second relay that is only tried out must be removed afterwards, like any member.
