# A gateway checks recordings with its idle cores

**Problem.** Four cores checked only three recorded pilots of 8 Mbps. The cause was not the parser's speed, but its allowance: a tenth of the cores, however idle the rest were.

Eight unwatched pilots of noisy 1080p at 8 Mbps flew for 30 s by RTMP. The gateway had `--cores 4`, and shared three cores of a busy machine with its pilots. Of their 240 s of video, this much had been checked as they landed:

| Allowance | Checked | The gateway's CPU |
|---|--:|--:|
| A tenth of the cores | 20 s, 30 s | 16 s |
| **That, and half of the room that is left** | 120 s | 34 s |
| The same, with a burst that grows with it | 100 s, 100 s | 33 to 36 s |

**A wrong guess:** that the burst held it back, since every camera's writer wakes at once. The allowance is charged by the wall clock, so writers that wait for a core probably pay for that wait too.

The room is reviewed with the gateway's state, so the allowance falls as cameras are watched. Only the process that takes new pilots has it. The parser itself was not profiled again.

**Test.** `TestRecordedPicturesAreCheckedWithHalfOfTheIdleCores`.
