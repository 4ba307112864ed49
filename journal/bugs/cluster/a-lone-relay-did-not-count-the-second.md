# A lone relay did not count the second

**Found by** an independent test. The chart and the cloud-init file give a lone relay a secret and no `--peers`. A second took its word and became ready. The first gave complete lists without the second's cameras, and confirmed revocations that the second lacked.

**Cause.** Whether a relay was in a cluster followed from its settings alone, yet it answered peers as a member.

**Fix.** `Server.meet` counts a peer before any answer on which that may become ready, and from then on the relay is in a cluster. The file `joined` carries that over a restart with the same settings. At first it stayed for good, and only in a `--state-dir`. Another independent test showed that a cluster which was shrunk to one relay then waited at its next start for the one that had left. It is now wherever the members are kept, and only while one of them has not said goodbye. A relay that has no name refuses the peer. Refusing every such peer was rejected, since the chart would then wait for ever for the new pod before it restarted the old.

**Test.** `TestALoneRelayCountsOneThatItHasAnswered`, `TestARelayWhoseOnlyPeerSaidGoodbyeStartsAloneAsItsSettingsSay`, `TestARelayWithNoStateDirCountsOneThatJoinedAfterItsRestart`. `TestWithoutNATSACameraIsNotDroppedAsSoonAsItsRelayIsSilent` relied on the fault, and now keeps its second relay unnamed.

**Cost.** A second relay that is only tried out and is killed must be removed, like any member. A relay with no `--peers` and an empty disk is alone until it is called.
