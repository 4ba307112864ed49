# Late frames went to a relay with no delayed viewer

**Found by** `TestADelayedPictureOutlivesItsRelays`, which broke `fresh` on six salts of eight: "sent a late frame to relay 3, by which no delayed viewer was watching". No viewer was sent one.

**What happened.** In each of the cases that we traced, the relay of a delayed viewer lacked the camera for a moment, and asked two or three others for it. Each of those fetched it, for 0.07 to 1 s, and all but one in vain.
That is how every search works, and no relay can know beforehand which way will be first. The checker followed only the one way by which video had last come, and its record did not show who had asked.
To be fair to failovers, it excused every late frame to any relay for 3 s after any fault.

| Option | |
|---|---|
| A relay fetches no late frames for another | A delayed camera could then be found only on its own relay, and never through a region's |
| The checker excuses any short spell | It would miss a relay that now and then leaks late frames to one with only live viewers |
| **Record who asks** | Chosen |

**The rule now.** The simulator records each relay's request for a camera, and each delayed viewer's. A relay off the viewer's way may be sent late frames only while one on that way is asking it, or has within a second, and for 3 s at most.
The excuse after faults is gone, but for a drill's record, which has no requests. A spell is looked at five times a second, where it was once.

**Wrong guesses.** Relays' requests alone left one salt of 22 failing: the viewer had moved on before its first relay sent it anything. Allowing 0.2 s after the last request left two, whose pulls took 0.23 s to end. Counting the 3 s from the start of a spell failed one of 30 fresh salts, where a relay had been on the way for 4 s first.

**Test.** `TestADelayedViewerExcusesLateFramesToARelayThatItsOwnIsAsking` takes each limit from both sides.
