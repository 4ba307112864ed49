# A publisher and its uplink

**The problem.** An uplink must carry every layer that fits in 95% of it. At that load each keyframe builds a queue, so a
detector that goes by delay would shed layers that must stay. Yet when the uplink really falls, every byte sent before the
news comes delays the base layer. The figures are from `go test ./internal/upload -v`, at 30 ms one way; its flags `-seeds`
and `-span` make the runs longer.

## Shedding

A layer goes when a *busy* uplink delivers less than the layers' mean rate, and packets are waiting or being lost. A keyframe
makes it busy, but does not lower what it delivers. Meanwhile a limit on bytes in flight holds the higher layers back.

| from 8 Mbps to | shed after | the base layer meanwhile | all back, after the recovery |
|---|---|---|---|
| 4.5 Mbps | 0.8 s | never frozen; 126 ms old at most | 4.6 s |
| 2.2 Mbps | 0.4 s | never frozen; 246 ms old at most | 4.6 s |
| 800 kbps | 0.4 s, two layers | frozen for 0.5 s | 10.4 s |

That rule alone was not enough, twice:

- Just at a layer's rate the uplink does deliver the mean, and never catches up. With a shallow queue the top layer was
  frozen for all of 200 s, and never shed. So harm that goes on for 1.5 s sheds it too.
- Beside a TCP upload the limit on bytes in flight gave our share away, and we then read our own yielding as a fall: in all
  of 8 runs, half a second after the upload began. Packets that leave together still arrive at the link's whole rate,
  which tells the two apart. Waiting 0.8 s for TCP to give way still shed a layer in 3 runs of 12 at 13 Mbps, and 1 s in none.

In a collapse, all that is sent before the news must drain through what is left. Going by the newest packet and the last report,
and not by means, cut `scenarios/hard-uplinks.yaml --only cliff` (8 Mbps to 500 kbps) from 22 broken promises to 5, on seeds 1 to 8.

## Pacing

At twice the video's rate, 6 Mbps with a 40 ms queue overflowed on every keyframe, and the repairs kept it so: the top layer
was frozen for 39.9 s of 40. Packets that leave together show the bottleneck's rate for free, and pacing to that froze nothing.
The same bound saves probes that cannot pass: on a clean uplink that is short of a layer, there is no padding for a minute.

Strict priority for the lower layers was a wrong guess. With keyframes five times the mean on all layers at once, on 5.8 Mbps,
they kept passing the top keyframe and stretched it into a freeze: 3.4 s in 40, on one seed of ten. A head start of 40 ms for
each layer down froze nothing on 30 seeds, and cost the base layer 7 ms. At ten frames a second that alone froze the
lower layers at every top keyframe, 1.1 s in 40 on 6 Mbps. So a lower layer that is about to freeze passes anything.

## Restoring

Padding raises the total by 65% a second, and holds it. Sent evenly, it emptied a policer's bucket so that the video's bursts
were what was dropped, and the middle layer froze on 9 seeds of 10. Sent right behind each frame, as the missing layer would
be, it takes the losses itself: none of 10 froze.

A failed probe still leaves a policer's bucket empty. With probes every 3 s and the video paced in bursts, 1.69 Mbps, which must
carry two layers, froze or shed the middle one on 12 seeds of 20. With 7 s between probes, the video paced at its mean rate after
one, and the base layer's repairs sent twice while packets are being dropped, it does so on none.

Waiting longer after each relapse was a wrong guess: with the layer shed, the next relapse goes unseen. An uplink that falls every
15 s made 12 changes in 150 s. A probe that *holds* for longer meets the relapse itself, in padding.

## What still falls short

These are from `go test ./internal/upload -seeds 20 -misses`, in which 31 runs of 1,420 fail.

- **Ten frames a second with 2% loss** on 6.5 Mbps misses on all 20 seeds. Some layer is frozen for over 1% of the time: the base
  for 2% at worst, the top for 12%. One frame time and one repair use up nearly all of 200 ms. Sending repairs twice helped, and
  pacing faster hardly did. It needs parity on the uplink. The suite skips this case, and says so; `-misses` runs it.
- Without loss, on 6 Mbps, a top keyframe at that frame rate takes over 230 ms of the link, and on 3 seeds of 20 that layer froze.
- A policer with no slack at all (5.28 Mbps for three layers) passes them until chance empties its bucket, and on 5 seeds of 20
  that freezes a layer that should have been safe.
- After a fall to 800 kbps under 10 ms of jitter, the second layer is shed late on 3 seeds of 20, and the base is gone for over 2 s.
- After a fall to 500 kbps behind a queue of up to a second, the picture can come back just after the 2 s that are promised.
- Where trains say nothing, behind a policer or heavy jitter, an uplink that is short of a layer is probed every few seconds, and
  padding was 22% and 15% of its bytes.

In `sim`, a camera beside a TCP upload with up to 100 ms of queue (`scenarios/hard-uplinks.yaml --only backup`) still leaves some
viewer frozen for over 1% of the time on 7 seeds of 12, the file's own among them.
