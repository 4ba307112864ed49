# A viewer stayed dark while its camera was behind a cut

**How it showed.** Once, on three relays as real processes on a busy host. Relay 3 lost what it sent to the cluster for 4 s, and 10 ms later relay 2, which had the camera and the viewer, was paused for 0.5 s.
The camera went to relay 3 and stayed. The viewer, which had just lost its standby there, went to relay 1. It was told that nothing came from the camera until the cut healed, 4.3 s in all.

Found by the check of the promises from outside.

**Cause.** A camera stays on a relay that is cut off while all whom it knows to watch are there, and the others know where to send the rest. They did not know: the camera came after the cut, so its claim never got out.
The relay that it had left withdrew its own on waking. Relay 1 then took the camera for gone, and did not say `adrift`, so its viewer did not look further. Nor did that viewer stand by on relay 3, which it shunned for being cut off.

Some 400 simulations of the two faults had missed it. It takes a second viewer, already on the relay that is cut off, or the camera leaves for want of one.
The record of the real run was not kept, so we cannot say that it had one. All that was noted of it fits.

**Fix.** A camera also leaves if its publisher came after the relay last heard a peer, or under 180 ms before (`relay/reach.go`).

**Test.** `TestNobodyIsLeftBehindByACameraThatMovesToACutOffRelay`. On 40 seeds, ten viewers in nine runs were dark for 5.6 s, until they no longer shunned that relay. Now none is for over 3 s.

**What it cost.** Such a camera moves twice, and its viewers with it, though all of them may have reached it.

**A fault of the fix,** found by a tester of it. A camera that was restarted on the relay that was cut off left too, and a viewer who reached only that relay was dark until the cut healed.
The others know where such a camera is, so it now stays (`TestACameraThatRestartsOnACutOffRelayStaysWithItsViewers`).

**Checked again.** Before the fix, a check from outside saw 3 failovers of 312 take 3.2 to 3.3 s in this case, at a round trip of 160 ms. With it, none of 481 took over 3 s, and the slowest 2.94 s. A later check found that the fix was only partial: see the end.

Another tester found that it then also stayed if it had been on another relay meanwhile, and the others' viewers were dark. At first it had to be back within 5 s, so a slower restart left a viewer who reached only that relay dark.
That was a guess at what the others know, and the publisher's standby is one of them. It now says so if it does not have the camera on that relay, or has had the camera itself since, and only then does the camera leave (`TestACameraThatReturnsToACutOffRelayDoesNotStay`, `TestACameraThatRestartsSlowlyOnACutOffRelayStaysWithItsViewers`).
The word is a Plea with -1 standbys, which older publishers pass on. An older standby does not say it, so during an upgrade such a camera stays.

## The camera sometimes stayed

**How it showed.** On real processes, a relay lost what it sent to the cluster, and 0.1 or 0.3 s later the camera's relay was paused for 0.5 s.
The camera moved behind the cut, and in 3 rounds of 9 stayed until it healed. A WebSocket viewer at a round trip of 160 ms took 2.7, 3.3 and 3.8 s to fail over. With a pause of 0.8 s the camera left in 9 of 9.

Found by the check of the promises from outside, when it was repeated.

**Cause,** in simulation; the real rounds fit it, but were not traced. After 900 ms of silence the relay closes its sessions to its sentinels, and they close theirs to it.
With none of its own open, it takes any Ping from a peer as a sign that the cut has healed (`guarantor.receive`). That is meant for a peer's new session. But a cut that is only outward lets in the Pings of an old one, and a peer may send one more before it gives up.
That moves `reach.heard` on, so the relay is briefly not cut off, and the camera stops `fleeing`. When it is cut off again, the claim seems to have had time to get out (`unadvertised`).
The camera is held if it has not left by then, and it takes about that long to find a refuge.

**Fix.** Such a Ping counts only if its session opened after the relay last had one open to a sentinel, or if that was over 450 ms ago, by when a peer that hears nothing has given up too (`guarantor.bothWays`).

**Test.** `TestACameraLeavesACutOffRelayThatStillHearsItsPeersPings`, which tries 60 cases, fails without it.

**What it cost.** Where a peer's old session outlives ours, the end of a short cut can be noticed up to 450 ms later.
