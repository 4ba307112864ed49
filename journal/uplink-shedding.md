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
| 800 kbps | 0.4 s, two layers | frozen for 0.7 s | 10.4 s |

That rule alone was not enough, twice:

- Just at a layer's rate the uplink does deliver the mean, and never catches up. With a shallow queue the top layer was
  frozen for all of 200 s, and never shed. So harm that goes on for 1.5 s sheds it too.
- Beside a TCP upload the limit on bytes in flight gave our share away, and we then read our own yielding as a fall: in all
  of 8 runs, half a second after the upload began. Packets that leave together still arrive at the link's whole rate,
  which tells the two apart. A layer is still shed for a while in 2 runs of 12.

## Pacing

At twice the video's rate, 6 Mbps with a 40 ms queue overflowed on every keyframe, and the repairs kept it so: the top layer
was frozen for 39.9 s of 40. Packets that leave together show the bottleneck's rate for free, and pacing to that froze nothing.
The same bound saves probes that cannot pass: on a clean uplink that is short of a layer, there is no padding for a minute.

Strict priority for the lower layers was a wrong guess. With keyframes five times the mean on all layers at once, on 5.8 Mbps,
they kept passing the top keyframe and stretched it into a freeze: 3.4 s in 40, on one seed of ten. A head start of 40 ms for
each layer down froze nothing on 30 seeds, and cost the base layer 7 ms.

## Restoring

Padding raises the total by 65% a second, and holds it. Sent evenly, it emptied a policer's bucket so that the video's bursts
were what was dropped, and the middle layer froze on 9 seeds of 10. Sent right behind each frame, as the missing layer would
be, it takes the losses itself: none of 10 froze.

## What still falls short

A policer shows nothing until its bucket is empty. With under 5% to spare (1.69 Mbps for two layers) chance empties it now
and then, and the middle layer freezes or is shed for a while. Where trains say nothing, behind a policer or heavy jitter, an
uplink that is short of a layer is probed every few seconds, and padding was 33% and 15% of its bytes.
