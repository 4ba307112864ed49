# Saying that it is not known whether a name is contested

**The problem.** A list left `contested` out, and so said "one publisher", while a second was sending beyond a cut. [Having viewers carry word across](viewers-as-the-messengers-of-a-split.md) failed, and behind a total cut nothing can.

| Option | |
|---|---|
| Make `contested` a word with three values | Breaks every program that reads the boolean |
| Leave it to `complete` | A list is complete while an unheard relay answers by HTTP, though that relay would tell nobody of a new publisher. Viewers get no list |
| Put it in the camera's claim | Every claim would change at each fault, when the bus is busiest |
| **A second boolean, `contested_unknown`, worked out where it is read** | Chosen. A viewer has it from a spare bit of the Pong, so no packet has moved |

It is set while any member is not heard on time, unless an operator has removed it or it has said goodbye and refuses connections; while an edge that may publish the name is silent; and on an edge, while its link is down or its cluster has a silent member.
So it is also set for as long as NATS is down and relays have no direct sessions, though inquiries would then find most rivals. We chose to say too little there.

**An outranked camera of an edge** was already named by the camera's relay, if the edge pulled from that one. An edge in another region pulls from a nearer relay, which now passes the word on. The edge's own operator's page dropped it, since it described only cameras that publish to one of its relays.

**What moved to the limits.** Each has a test that plays both situations, and compares what the relay was given.

| | Test |
|---|---|
| A split, with or without a publisher beyond it | `TestASplitIsTheSameWithOrWithoutAPublisherBeyondItAndViewersAreToldSo` |
| A twin behind a total cut, or the first encoder dialling again | `TestBehindATotalCutATwinIsTheSameAsAnEncoderThatHasDialledAgain` |
| Video for a plain player that will be held up on TCP, or will not | `TestUntilItIsOutOfReachVideoThatWillBeLateIsTheSameAsVideoThatWillNot` |
| A machine stopped with its clocks for 5 s, or for 0.1 s | `TestARelayWhoseClockStoodStillCannotTellALongStopFromAShortOne` |

The last twins differed at first by 43 µs, because the simulator let a stopped clock drift, and by the HTTP requests that had waited. They are alike only if the host drops those too. If it keeps them, the relay stops sooner.
