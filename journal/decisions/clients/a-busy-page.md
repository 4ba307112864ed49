# A busy page

**The problem.** `TestABusyPageIsNotMarkedAsStopped` blocks the page's main thread for a second, and failed now and then: the picture was marked as not live, though no frame was over 140 ms old.

**Our wrong guess** was that the page read old messages from its worker and marked a picture that had never stopped. That can happen, and we mended it. But a log of each message with both threads' times showed that
the worker had sent none for the whole second. The mark was true, in 24 runs of 24. The test had usually excused it, since the first frame afterwards was over 150 ms old, which it takes for a busy host.

**The cause.** Timing each call in the worker found `drawImage` taking 974 to 993 ms. To convert a `VideoFrame`, Chromium wants a GPU context, and a worker gets one by asking the main thread and waiting. With a GPU
that should happen once. Without one, as in the tests or on a virtual desktop, it is asked for at every frame. The worker's reports stop too, so its lease runs out.

A 720p frame, drawn from a worker in Chromium 156 without a GPU, while the page is busy for 700 ms. One run of 50 frames each:

| | ms a frame | longest wait, ms |
|---|--:|--:|
| `drawImage` | 4.6 | 675 |
| with `willReadFrequently`; with `desynchronized` | 4.8; 5.1 | 675; 674 |
| `createImageBitmap` and a `bitmaprenderer` | 7.8 | 678 |
| `copyTo` as RGBA, and `putImageData` | 1.9 | 672 |
| `drawImage` of a frame that is RGB already | 3.8 | 674 |
| **`copyTo` as it is, our own conversion, and `putImageData`** | 3 to 5, and 0.5 | none |

Only the last avoids the question, and it costs about what `drawImage` did. It is used only in Chromium without a GPU, since elsewhere the browser's way is cheaper. We have no GPU here, so that side is untried.

`TestThePictureMovesWhileThePageIsBusy` now asks directly whether frames flow meanwhile, and has no excuse.

**The badge** is part of the page, so while the page is busy it cannot change. The worker [now covers it](../../bugs/clients/bug-24-stale-picture-live.md).
