# Bug 41: five states that a viewer never left

Found by the review of the viewer.

| How it showed | The cause | The fix | Test |
|---|---|---|---|
| A page that had used a WebSocket dialled 430 more in 5 minutes, on a network with only UDP | A failover took only the carrier that had last worked | Every sixth dial in a row starts from the best. Each player counts its own, and not those for a standby, so a wall's failover is no slower | `TestAPageOnAWebSocketFindsUDPWhenThatIsAllThereIs`, `TestAWallOnWebSocketsFailsOverByThem` |
| After a drain, no picture, though all relays were well | A handover whose heir had been closed blocked every spare line | It is abandoned, and its lease waited out | `TestAViewerWhoseHeirWasClosedStillTakesAnotherRelay` |
| The relays given at the start were never dialled again | They were the first to be forgotten, once 16 others had been learnt | Only those that were learnt are forgotten | `TestTheRelaysGivenAtTheStartAreNeverForgotten` |
| On plain HTTP, one outage paused a wall's small pictures for good | A plain player tells no layer, so there never seemed to be room | A plain picture that moves is reason to try, ever less often | `web/test/thrift.test.js` |
| `still()` never settled if the camera changed first | Its answer went to a player that had been closed | It is rejected then, and when there is no frame | `TestAStillThatIsOvertakenByAChangeOfCameraSettles` |

**The cost.** Where UDP is blocked, the sixth dial of a long outage first waits for UDP to fail, which takes 250 ms and some round trips.
