# Judging a real browser

**Problem.** Every figure that we had was the Go viewer's, and inspectors use a browser. Measured by others, with a barcode in the picture, the page was frozen 15% of the time on a link
where our lab said 0%. The tests that we did have in browsers asked the player how old its picture was. And the player is about to be replaced, by one that draws on a canvas from a worker, so
the judge may know nothing of how a picture gets to the screen.

Three things had to be chosen: where to look, what video to send, and what a promise means for pixels.

## Where to look

| option | |
|---|---|
| `requestVideoFrameCallback` | Only for a `<video>`. Not tried |
| Wrap `drawImage` and `VideoDecoder` | It must get into every worker, and believes that what was called was shown. Not tried |
| A script in the page, which copies the picture at each animation frame | Tried, below. It is blind whenever the page is busy |
| **A screen of the browser's own (Xvfb), whose memory we read from outside** | Chosen. It needs Linux |

We ran the last two side by side, on a page whose worker decodes 720p with WebCodecs on to an `OffscreenCanvas`, and which noted its own `drawImage` calls.
In the busy runs its main thread was blocked for 250 ms of each second. One run of 25 s each; the host was too busy for all but the first to count.

| | frames drawn | not seen on the screen | not seen by the script | longest gap: screen, script | `drawImage` to screen: p50, p99, most |
|---|--:|--:|--:|---|---|
| Chromium | 749 | 12 | | 83 ms | 4, 16, 43 ms |
| Chromium, busy | 748 | 120 | 108 | 299, 300 ms | 5, 20, 30 ms |
| Firefox | 749 | 3 | | 101 ms | 12, 24, 38 ms |
| Firefox, busy | 749 | 8 | 166 | **102, 298 ms** | 14, 31, 42 ms |

In Firefox the script would have charged a freeze every second that nobody saw. In Chromium the freeze was real: the worker's own draws came in bursts, which we had not expected, and did not trace.
The last column is a price that the player pays, rightly: **one that checks a frame's age at `drawImage` needs about 40 ms in hand.**

A look at the screen reads 100 pixels, so we take one every 2 ms or so, where a browser paints every 17. It can catch one picture half painted over another, which fails the checksum. On a busy host that is one look in ten seconds or so.

| a picture that fails its checksum is damaged | |
|---|---|
| if it lasts for 12 ms | It rests on the server never waiting for a core. Not tried |
| if it is still there once the X server has answered a greeting, and so has finished | Our first rule. It passed over damage that was seen once, and still called 5 pictures damaged in 22 minutes, each for 3 to 5 ms between two frames in a row |
| **unless its cells are those of a tear** | Chosen. One that outlasts the greeting must be exactly the top of the next intact picture on the bottom of the last, and gone in 100 ms. One that does not must have either half |

**A wrong guess: that Chromium paints a frame in several requests.** `strace` shows one `ShmPutImage` for each, and none of 109 torn looks outlasted a greeting. But a greeting that fails was taken as answered.
With that forced, the first rule called 3 pictures damaged in two minutes, for 5 ms each as before, and the new one, beside it, none. Why it would have failed is an inference: the socket's file is shared with servers
in other network namespaces, so we now use the abstract one. What is left: a damaged frame that keeps the old label, and is seen only once, cannot be told from a tear.

## What video to send

A scenario's frames had the right sizes and no picture. The checker needs keyframes at the very frame that is asked for, and a name in every frame.

| option | |
|---|---|
| The demo's recording | Keyframes only every 200 to 600 ms, one set of rates, and a loop cannot name its frames |
| libvpx, live | Three encoders for each camera, on the host that must stay quiet; and its sizes, not the scenario's. Not tried |
| H.264 of raw macroblocks | The least code, but Debian's Firefox offers no H.264 |
| **Write VP8 by hand** | Chosen: 300 lines, and 4% of a core for a camera's three layers |

That is small because the picture is known. A cell is one coefficient, so large that it clamps to black or white whatever was predicted. Each keyframe gives all contexts the same probabilities, so none is tracked.
A frame has exactly the size that the scenario's encoder gave it, recorded encoders included, unless the barcode alone takes more: 6.5 kB for a top-layer keyframe and 0.9 kB for a delta frame, or 620 and 80 bytes on the base layer. So browsers and Go viewers get what they would in `sim`.

Two details make the picture a check on the bytes:

- **A frame is filled with coded noise, above the barcode**, and not with padding, which a decoder never reads. One arithmetic coder runs through both. Of 200 frames with one random byte changed, 195 were noticed.
- **One cell of a row of 20 changes with each frame**, and delta frames paint only what changes. So a frame that never reached the decoder spoils the checksum of the next 19.

The card is easier to decode than a real scene, since nothing moves. That flatters a browser by a few milliseconds a frame.

## What a promise means for pixels

In one run on a clean link, Chromium decoded and never showed 13% of the player's frames. (It painted only 30 times a second; we did not find out why. Two more runs lost next to none.) Counting those as missed would cap good-picture time at 87%, and calling them gaps would break `decodable` 500 times a run.
The promises say that a frame is delivered when it reaches the decoder, and the row of 20 proves that it did. So the checker takes the frames that an intact picture needed as delivered with it, and all else stays as it was.
Smoothness still sees them: 79% in that run, against the Go viewer's 95%. [The promises](../../../docs/reference/promises.md#in-a-browser) have the rules, and every excuse.

A page with planted faults is in the tests, as a `<video>` and as an `OffscreenCanvas`: a freeze, 20 wrong bytes, the same in the last frame before a keyframe, and frames held for 450 ms.

## When the host was too busy

A timer in the page would run late both when the host starves the browser and when the page hogs its own thread, and the second must count against the page. The kernel keeps the two apart:
`schedstat` has the time for which each thread was ready and not running.

Our first limit was 50 ms of that in any 200. It refused most of our trial runs for one bad moment, and we changed it, before any baseline was run, to the shape that packets have: never half a freeze, and 99% of the time under a frame.

## What went wrong

- **Firefox would not send to loopback**, though its preference for that was on. A page with no leave to use a camera gets only the default route. We first blamed the proxy, and built a way around it for nothing.
- **The reader took a white margin for the card's first cell**, when it happened to be a cell wide, and saw no intact picture. It now tries every alignment.
- **One picture in 143,000 was called damaged**, for 2 ms, on a link where the page dims and brightens several times a second. A half-painted picture was believed if it read the same as *any* earlier one, and a half-dimmed card
  can read the same twice. It must now be the look just before. The record has no pixels, so that this was the cause is an inference.
- A page that would not finish loading looked like a race at the browser's start, and got a retry. It was an empty `<video autoplay>`, which holds back the load event.

## What it found

The results (`docs/results.md` at `b42cf987`) are close to the outside measurements: in Chromium 11 to 12% frozen at a round trip of 250 ms (theirs 7.5%), 6 to 13% with 1% loss (15%), 15 to 16% in bursts (14%),
and no picture at 400 ms. Our jitter is harsher than theirs (10 to 14% against 5.6%), and our checker leaves a trace's outages out (1 to 2% against 7.9%). Three things were new:

- **Firefox draws late frames under jitter**: 104 in one run. The player's gate stands before the decoder, and leaves too little for what follows.
- **The page takes 5 s to its first picture at a round trip of 250 ms**, on a second visit too. Its twenty modules come with no leave to cache them, and import each other in turn.
- **A hop starts again from the base layer**, in both browsers, where the Go viewer keeps what it has proven. With a hop every 20 s that breaks `steady`.

In `sim`, the file's count of `base_flows` went from 37 to 51 to 63 as the model of CUBIC was refined, with no change to the system and none of the violations on that link. The groups share a relay, so one link's packets
change the others' luck. Its rows among the known misses are of the last of those; to compare designs, use the survey.
