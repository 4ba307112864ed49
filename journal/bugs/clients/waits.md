# Waits that had no way out

Every state that waits for a dial, an heir, a token, a keyframe or a writer was read for its end: in the viewer, the publisher, `failover`, a relay's pulls, neighbours and handovers, and the TCP writer.
Three had none, or the wrong one. None was seen in a run; each test failed before its fix.

| What could happen | The cause | The fix | Test |
|---|---|---|---|
| After an outage, one relay with the wrong key ended a viewer or a camera for good | A denial was passed over only while a line was active | Between relays it is final from one that had taken the token, or from two | `TestOneRelayWithTheWrongKeyDoesNotEndAClientThatIsBetweenRelays` |
| A relay that is back gets all its pulls at once. If that slows each handshake past 2 s, all are given up and dialled again | A pull's dial had 2 s, however it was getting on | One that made a step in the last second is spared, for up to 8 s | `TestAPullsDialIsGivenUpOnlyWhenItStands` |
| After one keyframe dated an hour ahead, the encoder was not asked for another for an hour | The ration went by the frame's own time | It is charged no later than now | `TestAKeyframeDatedInTheFutureDoesNotHoldUpTheNext` |

**The cost.** A client whose token has expired, and which reaches only one relay that it has never used, goes on trying until it reaches another. A pull's dial that stands after a late step is given up as much as 2 s later.

**The others end.**

| Waiting for | Ends by |
|---|---|
| A client's dial | The next of the race, or 10 s in every shell; a standby's by 3 s, or 8 s in a jam |
| A jam to pass | 20 s after its last sign; a longer path stops being one, and a queue that stays does not keep the standby away |
| A viewer's heir | Its silence or its closing, and else the end of the drain; on the relays, 1 s after the last Handover |
| The keyframe at a handover | 200 ms |
| A publisher's heir | 2 s for a good moment, and else the end of the drain |
| A farewell's answer | The lease |
| A keyframe | The request is repeated every 350 ms for as long as the need stays |
| A renewal | 10 s |
| An open pull, or a neighbour | 900 ms of silence |
| A TCP writer | Its queue is bounded and its datagrams expire; closing gives it 100 ms |

**Mended in part.** A Go viewer stayed on [a path that loses every large packet](small-mtu.md).
