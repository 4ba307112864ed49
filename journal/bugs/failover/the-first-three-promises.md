# The known breaks of the first three promises, and what was tried

Those are decodable video, no frame over 400 ms old, and a failover in 3 s with one feed. Breaks that have been mended have entries of their own.

| Break | Attempt | Outcome |
|---|---|---|
| A WHIP encoder's lost parameter sets | [Read its keyframes by the old ones](../cameras/parameter-sets-that-were-lost.md) | 30 changes of 306 leave a valid stream |
| A lost keyframe of an encoder that skips pictures | [Count pictures](../cameras/a-lost-keyframe-passed-unseen.md) | One that comes out of turn can still pass |
| Old frames for a plain player over TCP | [A kernel timeout; keeping video back](../tcp/tcp-sent-stale-frames-again.md) | Dark or low for good. [No relay can mend a proxy's](../tcp/bug-29-stale-frames-over-tcp.md) |
| Packets that arrived late on real machines | None: it takes [those machines](../../decisions/cluster/a-zone-lost-on-real-machines.md) | Not known whether they left late. None was shown |
| Old frames and two feeds after a relay's clocks stood still | Below | Cannot be removed |
| A relay that is cut off and paused repeats a segment | [A kernel timeout](../../decisions/tcp/one-feed-over-tcp.md) | It cannot stop the first repeat |
| One TLS write from an old relay, 797 ms after a handover | None: it was seen once, and its record was not found | Not known whether it was video |
| A stock encoder's relay is paused, or cannot be reached | [Reasoned](a-camera-that-nobody-could-pull.md) | Only the encoder can dial another |
| A stock player's failover | [Reasoned](stock-players-fail-over-by-themselves.md) | Only the player can |
| The link falls as the relay dies | [Four fixes](bug-46-failover-after-a-fall.md) | From nearly all to about one in thirty |
| A far viewer's failover | [Withhold a layer that just misses](bug-47-far-failover.md) | 2 of 320 are late, for 39 |
| A region is lost, or cut off | [Several fixes](../../decisions/cluster/a-region-abroad.md) | A few in a hundred take up to 5 s |
| Newcomers took the kept seats | [Refuse them, or lend](../cluster/kept-seats-that-newcomers-take.md) | As many are dark either way |
| Viewers on both sides of a split | [Reasoned](a-camera-that-nobody-could-pull.md) | A move only changes who is dark |
| A cut that spreads to the viewers | [Four changes](what-still-keeps-viewers-dark.md#a-cut-that-spreads-to-the-viewers) | Three only move the moment, and one never ends |
| All relays are cut off from each other | [Go to the camera at once](../cluster/all-relays-cut-off.md) | A full relay and a drain are left |
| A failover at a round trip of 400 ms | [Start a layer lower, and two more](a-failover-that-needs-a-credit.md) | A WebSocket or two in a hundred are late |
| A second loss beside an upload | [Dial the standby through its queue](a-second-loss-beside-an-upload.md) | Mended on UDP |
| A far WebSocket that an upload has reset | Below | Four changes failed |

## A relay whose clocks stood still

Its state on waking is that of a relay which never stopped, and its host need have kept only the first packets that came for it. A healthy relay must forward those, so this one does.
To ask the viewer before each write would only move the pause to just after the answer.

In `sim`, after a pause of 5 s, it sent nothing if all its packets had been kept, since the viewer's goodbye was among them, or if none had. With eight kept, it sent one or two on half of four seeds.
The viewer's gap was 0.3 s by UDP and 0.9 s by WebSocket, and at most 1.7 s over repeated pauses. So the failovers of over 3 s that real processes showed were not reproduced.
A stock encoder's viewer was once dark for 10 s after seven short pauses, which was not traced.
`TestARelayWhoseClockStoodStillSendsNothingToAViewerWhoHasLeft` is expected to fail.

`CLOCK_BOOTTIME` would show a suspend that the kernel takes part in, but not a hypervisor's pause. It was not tried.

## A far WebSocket beside an upload

A far WebSocket that an upload has reset is late on 7 seeds of 20, by up to 0.5 s. It is as late with no patience for a jam, or with its standby not put off by one. It still breaks if it dials its standby at once, or races twice as fast.

## Two gaps that were seen once

**A drain's 510 ms** came on a host that was losing a fifth of its CPU or more. In `sim`, on 20 seeds, a drain's longest gap is 85 ms. If all relays stop for 150 ms during it, that is 180 ms, and for 300 ms it is up to 598. So a stall of the host would explain it, which is no proof that one did.

**A hop of 6 s among ranked publishers** was not reproduced, and the plan that showed it was not found. In `sim`, eight viewers hopped every 4 s while three ranks began and stopped on four relays. The longest gap on 12 seeds was 2.1 s.
