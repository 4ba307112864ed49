# Three bad spells that nobody had traced (open)

Found by a simulation: [the generated bad spells](../../decisions/lab/recovery.md) 31071, 31700 and 31726. The first two below need no spell.

## 31071: a far WebSocket with rare loss and large keyframes

**How it showed.** At a round trip of 116 ms, with 0.12% of loss, a viewer was on the base layer for up to 140 s at a time. Its 7 Mbps had room for the top one.

**The cause.** A loss halves TCP's window, and the next few keyframes of the middle layer are then late. After four that layer is withheld, for five minutes or until the sums give it more time (`feed/latelayer.go`).

**It had not been stuck before,** but that was luck. The judge asks for 15 s on the right layer, and the viewer already went to and fro between the two. Without the spell it breaks `right_layer` on all of 30 seeds, on every build below.
[The even pace](../tcp/a-websocket-behind-a-short-queue.md) did make it worse. A viewer that has been low for 7 s is taken to be behind a short queue. With the even pace alone taken out, it is low less and frozen more:

| seeds 1 to 30 | good picture | frozen | kbps | breaches of `steady` |
|---|--:|--:|--:|--:|
| before soundings | 50% | 6.1% | 776 | 56 |
| with them | 55% | 6.2% | 820 | 69 |
| and the help for short queues, as now | 33% | 4.6% | 622 | 28 |
| now, with no even pace | 57% | 7.4% | 878 | 133 |
| now, with none of that help | 56% | 6.7% | 827 | 87 |

**Tried, and left out.** The last two rows. Neither keeps the promise on any seed, and each trades a lower layer for more freezes.

**The test.** `far-websocket-with-rare-loss`.

## 31726: two far WebSockets on one link

**How it showed.** At a round trip of 120 ms, with 0.05% of loss, two viewers on 16.6 Mbps were a layer low for three minutes.

**The cause,** as far as it is known. The top layer is near what Reno carries there, so a loss freezes it and the viewer steps down. The two have one address, and are then mostly told that others need the room, though the link has room for four.
Why they are held for so long was not traced, and no fix was tried. Before soundings and the even pace the picture was good 50% of the time, and now 45%, on 12 seeds; it was frozen for 1.5%, and now 3.0%.

**The test.** `far-websockets-with-room-for-all`.

## 31700: keyframes that come together, and a thin link

**How it showed.** Half a minute after its encoder had restarted, a viewer on 883 kbps went dark, and stayed so for the six minutes that were left.

**The cause.** The encoder makes no keyframes on request, and the new one seems to make those of all layers together: the uplink drops 40 packets at each, for 3 before. So [the base layer's waits](../publishers/a-base-keyframe-behind-another.md), and is shown 347 ms old where it was 240.
The link is then read as 537 kbps. After one late keyframe the relay passes over every other, since at that rate one that has waited would be late (`oldestKeyframe` in `feed/deadline.go`). It sends no probe either, so nothing corrects the reading.

**The fix, in part.** Once a picture has been stopped for 2 s, and a keyframe has been passed over, the next is tried whatever the link was read as. It must still be young enough to send, and the viewer drops it if it comes late.
This viewer is now back after 32.2 s. On twenty links of 803 to 955 kbps the longest darkness fell from 148 s to 7.4 s, and those with one of over 9 s from eleven to none. None got worse, and no frame was shown late.
Waiting for three keyframes to be passed over left gaps of 10 s, and for six of 17 s.

**What it cost.** A link that really is too slow can be sent a keyframe in vain, at most every 2 s. Of 158 scenarios one has another report, `limit-under-the-video`, which holds as before. Spells 1 to 120 end as they did.

**Still open.** The link is still read low, so a keyframe is missed now and then, which is 2.6 s without a picture. The spell is over a second too late, and at 899 kbps under half the frames are shown.

**The tests.** `TestALinkThatIsReadLowDoesNotKeepItsViewerDark` fails without the fix. `TestAViewerOnAThinLinkKeepsItsPictureWhenKeyframesComeTogether` is expected to fail.

## WebSockets that are still stuck

Of 31 spells that once were stuck, four still are on their own luck, all over TCP. In 3569 and 21072 the queue holds one or two packets, at a round trip of over 110 ms. In 1710 the layer takes 85.0% of a link that probes read 5% low.

| tried, on four draws each | 3569 | 21072 |
|---|---|---|
| as it is | 4 stuck | 4 stuck |
| on subflows, video and parity take at most 85% of the link | 4 | 4 |
| a cramped connection's base layer is never hurried | 3, and one back after 3 minutes | 4 |

Neither was kept.
