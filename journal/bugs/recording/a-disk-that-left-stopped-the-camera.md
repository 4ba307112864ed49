# A disk that left stopped the camera, or could not come back

**Found by:** an independent test of the operator's tools, under systemd in a guest.

| How it showed | Cause | Fix |
|---|---|---|
| A recording disk left its bus for 5 s, and the camera's unit stopped for good | `StateDirectory=` requires its mount | The unit makes that directory itself, and keeps its notes in another. At first it did not take over all of a card from another machine, as `StateDirectory=` had |
| An XFS disk that had left could not be mounted again while the agent ran | The camera's folder stayed open | All on a disk that has gone is closed, by an idle camera too |
| `systemctl stop` lost a `reencoded` source's backlog, with exit status 0 | Its ffmpegs got the signal too | `KillMode=mixed`; and [such a decoder is replaced](a-pipes-dead-decoder.md) |

**Tests.** `TestAUnitThatRecordsOutlivesItsDiskAndSignalsOnlyItsOwnProcess`, `TestNothingIsHeldOpenOnADiskThatHasGone`, `TestAStillSceneHasEachPictureOnceThoughItsDecoderIsEnded`.

**Cost.** The units must be installed again. A gateway's still waits at boot until its disk is mounted or has timed out, since that has its revocations.
