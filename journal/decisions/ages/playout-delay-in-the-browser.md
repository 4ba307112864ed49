# How much playout delay the browser player spends

*This was the JavaScript player, which [the Go viewer has replaced](../clients/one-viewer.md).*

**Problem.** A frame that has passed the gate waits in the browser's jitter buffer. Waiting smooths the
picture and spends the 400 ms. There are two handles on it: the page's `jitterBufferTarget`, a least delay,
and the playout-delay header extension, with which the relay can set a most.

**Choice: neither.** The browser's own adaptive buffer stays, and the gate keeps 40 ms for the way to the screen.

**Measured** with headless Chromium on an unlimited link, 60 s counted of 80, one run for each row, five at once
on a machine that was busy with other work:

    go run ./lab/browser/witness LINK -smoothing N -for 80s -settle 20s chromium

`-smoothing` set `jitterBufferTarget`. It came in 8f1b77b and went in 89e1bef. For the extension's rows, the two
calls of `Header.Append` in `internal/send/feed/send.go` were changed to `AppendWithDelay`, which that commit also has. Age is the player's upper
bound at the screen, so it is too high by one trip to the relay. Freezes are Chromium's own count.

| link | setting | age p50 / p99, ms | shown, of 1,800 | gaps over 100 ms | freezes | shown over 400 ms |
|---|---|---|---|---|---|---|
| `-delay 15ms -jitter 5ms` | at most 0 ms | 67 / 131 | 1,740 | 3 | 0 | 0 |
| | at most 100 | 83 / 149 | 1,732 | 3 | 0 | 0 |
| | **the browser's own** | 137 / 154 | 1,789 | 0 | 0 | 0 |
| | at least 100 | 167 / 184 | 1,799 | 0 | 0 | 0 |
| | at least 200 | 268 / 271 | 1,797 | 0 | 0 | 0 |
| `-delay 40ms -jitter 20ms -loss 0.01` | at most 0 | 151 / 285 | 1,439 | 101 | 5 | 0 |
| | at most 100 | 172 / 338 | 1,515 | 92 | 14 | 1 |
| | **the browser's own** | 228 / 276 | 1,704 | 6 | 0 | 0 |
| | at least 100 | 237 / 287 | 1,696 | 9 | 1 | 0 |
| | at least 200 | 334 / 367 | 1,752 | 1 | 1 | 0 |
| `-delay 100ms -jitter 30ms` | at most 0 | 261 / 346 | 1,481 | 31 | 4 | 1 |
| | at most 100 | 253 / 352 | 1,647 | 26 | 1 | 0 |
| | **the browser's own** | 358 / 408 | 1,573 | 7 | 6 | 56 |
| | at least 100 | 336 / 401 | 1,626 | 10 | 8 | 26 |
| | at least 200 | 453 / 478 | 1,702 | 5 | 4 | 1,702 |

**Why.** A most saves 55 to 105 ms that nobody needs, and on a lossy link turns every repair into a stutter: 92
to 101 gaps a minute against 6. A least of 100 ms changes little, since the browser already spends about that. A
least of 200 ms is the smoothest until the path is long, and then every frame is over the limit.

**Wrong guess.** We expected the browser's default to be nearly no buffer, and that a fixed 100 ms would be the
answer. It sizes its buffer for the large frames and the repairs that it sees.

**What it costs.** On the longest path, 56 frames of 1,573 reached the screen when the player could no longer prove
them under 400 ms. The bound there is about 100 ms over the truth, and the player marks such a frame as not live,
but the mark flickers. On that path the five runs also spent different times on the top layer, so its rows compare
less well. A most that the relay sets only on long paths might do better than any row; it was not built.
