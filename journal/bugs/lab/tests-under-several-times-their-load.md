# Tests under several times their load

To find tests that fail now and then, those on the real clock ran with two to four lanes on each lane's cores.

| Lanes to three cores | Passes | What failed |
|---|---|---|
| Two | two of all | Nothing |
| Two, beside other work | the camera's and the commands' | `TestTwoModemsCarryThePicture…`, with a gap of 16 s. It was not traced, and passed six of six on cores of its own |
| Three | all but the browsers' and the lab's | `TestALossWhileACameraRested…`, whose decoder was 1.5 s behind; and the one below |
| Four | one of all | Five browser tests, of which two said that the device could not decode in time; and `TestClientsAreSentByZone`, whose viewer left a relay that was short of CPU |

**One was a race in the test.** `TestAConfirmedRevocationOutlivesKillsPausesAndOldOrEmptyDisks` killed the only relay that was to keep its disk as soon as that enforced a revocation, which had not been confirmed, and so perhaps before it had saved it.
With each fsync delayed by 250 ms it failed in the same place. It now waits for that save, and passed three of three with the same delay.

## Two more, in whole runs

`TestACameraWhoseClockIsSetBackComesBack` once waited for a new connection that never came. Its camera was silent for 4 s, and the agent gave up its decoder 1.2 s later than usual. Video was back by then, so it kept the connection, and showed 1,688 frames with true ages.
The camera now stays silent until it is called again, for up to 10 s, and `TestASilentCamerasDecoderIsGivenUpInThreeSeconds` holds the 3 s exactly. What held the agent up is not known.

`TestCallersThatStopBeforeTheirKeyKeepNobodyOut` once had no picture for 3 s just after its first, on an overloaded host. That was not traced either.
