# A camera for the demo that needs no encoder

**Problem.** The demo must need nothing but Go, and there is no VP8 or H.264 encoder in pure Go worth using. So it
plays a recording. But a viewer who joins, fails over or drops a layer waits for a keyframe, which a recording
cannot make on request, and the whole thing has to fit in a few megabytes.

The first three options were only worked out, not built:

| option | why not |
|---|---|
| Jump to the next keyframe in the clip | every other viewer sees the picture skip, and the layers drift apart |
| A keyframe every 200 ms | five a second, and the budget is two |
| Staggered takes of every layer | the top layer is 2.6 MB a take |
| **Staggered takes of the base layer; one take of the others, with a keyframe every 600 ms** | chosen: 4.7 MB |

A take is the whole 6 s loop with a keyframe each second. The base layer's five takes start 200 ms apart, and a request
changes to the take whose keyframe comes next. All show the same picture at the same moment, so nothing skips. Base is
the layer that somebody with no picture waits for; a climb can wait 600 ms.

The scene is traced by `lab/footage/render`. A pipe repeats, so flying one span of it gives a loop with no seam. The
crack's finer branches can be seen only on the top layer, which shows what the layers are for.

**What went wrong** (`go generate ./lab/footage`, then the sizes of the frames):

- With `-max-intra-rate 400`, base keyframes were up to 8.0 KB, six and a half mean frames. At 200, and with the rate
  buffer starting half full, they are at most 5.4 KB.
- libvpx gave 291, 1,136 and 3,345 kbps when asked for 300, 1,200 and 3,500. That is enough to change which layer fits
  a 1.35 Mbps link, which spoilt the first run of [the kernel check](kernel-check.md). Each take is now encoded twice,
  the second time asking for the shortfall too: 294 to 301, 1,205 and 3,504 kbps.

**What it costs.** The upper layers have many more keyframes than a real camera's, so tests on this footage say little
about keyframe requests for those layers. Chromium's own encoder and `steadycast camera` cover that.
