# A drain froze far viewers (in part)

Found by the check of the promises on real processes, and by developers while they tested other fixes. There were three causes.

## Keyframes that have no time to spare

**How it showed.** In `far-websocket-drain.yaml` 23 of 80 viewers froze, for 0.4 to 1.5 s. With relays 30 ms apart, so did viewers on UDP from a round trip of about 200 ms.

**Cause.** A handover takes a keyframe to start the next relay's pull and another for the seam, which comes by way of that relay. These viewers' keyframes have about 3 ms to spare, or less than that way adds.

**Fix** (`feed/leaving.go`). A relay that drains takes a viewer a layer lower first, if by the sum of the delays its keyframes would then be late. On UDP they have the benefit of 10 ms.

| 20 seeds | freezes in the drain | `right_layer` | good picture |
|---|--:|--:|--:|
| `far-websocket-drain`, of 80 | 23, now 4 | | 99.1%, now 99.7% |
| The same on steady links, at 120 to 135 ms each way | 7, now 1 | 4, now 18 | 99.5%, now 98.7% |
| Relays 30 ms apart, 70 to 125 ms each way, UDP, of 160 | 21, now 2 | 27, now 31 | 96.8%, now 95.9% |
| The same on WebSockets | 45, now 0 | 55, now 74 | 96.0%, now 94.0% |
| Relays 5 ms apart, 120 ms each way, UDP | 14, now 11 | 29, now 33 | 95.7%, now 94.6% |

**What it cost.** Some 3 s on a lower layer, which `right_layer` does not excuse in a drain, and some who pay that would not have frozen. We take a freeze to be worse. `far-drain` shows it, and is expected to fail.

**Tried.** With 5 ms more, one WebSocket of 80 froze, but half as many again lost their layer on steady links. To go by what the last keyframe really had to spare was no better.

**Tests.** `TestADrainFreezesFewFarWebSockets` and `TestADrainToAFarRelayFreezesFewFarViewers`.

**What is left.** `far-websocket-drain` is still expected to fail, on 4 seeds of 20. Two of those viewers kept their layer by a millisecond, and two froze as they climbed back, a second after the handover.
With so little to spare, about one climb in seven has a late frame, whenever it is made. An heir also takes a layer that it has yet to pull to have no delay at all, and so may climb to one that is too far.

**Tried since,** and left out: 8 ms more over TCP, no such climb for 3 s after a handover, and a layer that is not pulled yet taken to be as late as the one under it. Together they left no freeze in 60 seeds, for 8.
But that only put the climbs off until the drain was over, and made more of them. On steady links 7 of 80 viewers froze, for 4, and `right_layer` broke 43 times, for 27. The last of the three alone left 7 for 8, and 5 for 4.

## A bound from the long way round

**How it showed.** With relays 50 ms apart, a far viewer of a third relay froze as the camera moved, on 12 seeds of 20.

**Cause.** The third relay had learnt the heir's bound on the camera's clock while the heir still pulled, and so dated frames 50 ms too old until its next Ping. The heir's own pull, which lingers, kept putting that loose bound back.
The viewer's bound was still good, but its relay gave the frames up, for most of a second.

**Fix** (`ingest/steered.go`). A pull asks the time again as soon as it hears that the camera now publishes at its far end. And a session that has not the last word leaves a tighter bound alone, unless there is any sign of a pause.
Without the first 12 gaps are over 200 ms, and without the second 3. Now the longest is 143 ms.

**What it cost.** A few Pings at each move of a camera, between relays that are over 10 ms apart.

**Test.** `TestADrainAmongFarRelaysFreezesNoFarViewer`.

## An heir that dies (open)

**How it showed.** On real processes two viewers froze for 0.85 s, whose next relay was killed during their handover.

**Cause.** We killed it in the simulator at every 50 ms, from 0.6 s before a drain to 1.65 s into it. An earlier death freezes nobody, and a later one is a failover like any other. Between them lies about a tenth of a second:
the old relay stops for an heir that it heard up to 40 ms ago, and the viewer must then wait out the lease that it gave that heir. It is back within 1 s.

**Not fixed.** The old relay cannot take the viewer back, since its word may have arrived and there must be one feed. To ask the heir once more at the keyframe would hold that up by their round trip in every drain,
and would only shorten the time. `TestAnHeirThatIsKilledJustBeforeAHandoverFreezesNobody` is expected to fail.
