# One viewer

**The problem.** Every figure that we published was the Go viewer's, and inspectors had a JavaScript twin of it. The twin saw whole frames and not
packets, so it could have no parity, and could not tell when its browser had last renewed a lease. Judged by its screen in `field.yaml`, it was frozen for 6 to 13% of the time at
1% loss and 150 ms of round trip, where the Go viewer beside it was not frozen at all (the table (`docs/results.md` at `b42cf987`)).

| option | |
|---|---|
| Improve the twin, and use the browser's FEC | Not built. FlexFEC is Chromium's alone and ULPFEC would be a third scheme to tune. The browser would still acknowledge by itself, and there would still be two viewers. |
| Port the Go viewer to JavaScript, packets and all | Not built. It would be a far smaller download, and the same twin again. |
| Run the Go viewer in the page | **Chosen**, in `0ba50f1`. It costs half a megabyte on a first visit, and needs HTTPS. |

It runs as WebAssembly in a worker. Its datagrams come by [one of three carriers](carriers-into-the-page.md), and its frames go to WebCodecs and a canvas. The relay lost
what it had kept for the twin: labels on video, and a second way for a lease to lapse.

The runs below are `steadycast drill` with the ideal encoder, one run each, judged by the screen. The host was shared, and the drill called most of them too busy to count. They are here for their differences.

| 2 Mbps | Chromium | Firefox | Go viewers |
|---|--:|--:|--:|
| 40 ms round trip; seven faults in 100 s (kills, a pause, cuts, a drain): frozen | 1.83% | 1.84% | 1.71% |
| 80 ms; six outages of 0.4 to 5 s: good picture | 100% | 99.95% | 100% |

## The last word is at the screen

The gate passes a frame up to 396 ms old. In a page it has still to be decoded, and then the compositor takes up to two refreshes. So the frame in hand is let go 30 ms sooner,
and a decoded frame is drawn only if it is at most 366 ms old. One that is not drawn has still been decoded, so it costs a frame and not a keyframe.

We expected that to be why a page froze more on a lossy link. It was not. The Go viewer in `sim`, given such margins (24 viewers a link, 150 s, seed 1), was frozen for:

| let go sooner by, and not shown within | 2% in bursts, 200 ms | 1%, 150 ms | clean, 300 ms | T-Mobile trace |
|---|--:|--:|--:|--:|
| 0, 0 | 1.12% | 0.00% | 0.34% | 0.33% |
| 30 ms, 0 | 1.12% | 0.01% | 0.40% | 0.35% |
| 15 ms, 20 ms | 1.29% | 0.01% | 0.40% | 0.37% |
| 30 ms, 35 ms | 1.14% | 0.01% | 0.50% | 0.39% |

The relay does not know of the margin. Where frames arrive between 366 and 396 ms old it thinks all is well, and the page says that they are late.

## What is live

The twin called a picture stopped after 250 ms, or at 400 ms of age, so a camera of 3 frames a second flashed between its frames. Our first rule was "until the next frame would be late too".
That left the badge green on a stopped picture up to 447 ms old, as read from the screen. The second marked a picture 30 ms before it was late, but left each frame live until the next was half an interval overdue.
It failed far viewers both ways. At a round trip of 300 ms every keyframe's hitch greyed the picture, so the badge came on 28 times for seven real stops; and at 330 ms one way it stayed green on a picture 416 ms old.

One flag was answering two questions, so there are now two. A picture *moves* until it has stood for 250 ms, or is both late and 200 ms behind its usual age. It is *live* only while it is provably under 400 ms old, less 40 for the timer and the paint.
One that moves and is not live says NEAR LIVE, in colour. After such a lapse the badge stays off for 2 s, doubling to 32, so a viewer who lapses at each keyframe sees a steady amber and not a flashing green. Only a camera of under ten frames a second is
still allowed its own interval, since no link could keep it within the deadline.

The page ends both times by its own timer, so a worker that hangs leaves no picture looking live. A page that has itself been busy first reads what has queued, or it would flash after each long task.

The first frame cannot say when the second is due, so it is not live. In 17 joins of 28 Firefox painted it in a canvas's default shape, which the drill read as damage; with a canvas that starts at 16:9, in none of 12.

The old badge had also hidden something from a test. On two busy cores Chromium's own simulcast is 300 to 360 ms old, which is now NEAR LIVE. The test of its codecs and layers asks for a moving picture, as in effect it always had.

## What porting the twin's tests found

Its fault tests now run against `internal/clients/player`. The Go viewer failed three of them.

- It took any closed session for a relay that had stopped. A browser can end a connection without the relay's knowing, and two relays then fed it in turn for the rest of the lease. Such a session is now waited out.
- Refused by three relays, it made 132 offers in 30 s, where the limit was 70. A join that keeps being refused now makes one every 700 ms.
- The twin dialled other relays for as long as its own was adrift. The Go viewer does for 3 s, and then leaves it to its standby to look for the camera. That stays, and the test's relays now look, as real ones do.

A change of camera also began again from the base layer, since each camera has a player of its own. A new player now takes over the proof of one that has just closed.

## Upgrades

A page of `89b2a63` was handed over to a relay of this version without a stop. The other way failed: an old relay answers a tunnel's offer with 400, and the new page gave up for good.
A 400 is now held against the carrier, so the page goes on to a relay that knows it.

## The join

A page's join took about ten round trips, where the Go viewer's takes six. Each row adds to the one above. They are Chromium's first picture at a round trip of 300 ms, one drill each.

| | s |
|---|--:|
| at first | 3.2 |
| the camera that the link names is dialled before the list has come, and the channel opens sooner | 2.35 |
| `stale-while-revalidate` on the page; not kept | 2.35 |
| **the page is kept for a day** | 2.06 |
| the Go viewer | 1.87 |

- **The channel.** A page can send nothing until SCTP is up, and begins on that when its DTLS is done. The DTLS server is done first, so the relay now takes the client's part with pages. Chromium as the server would choose AES-CM, so it is offered only GCM.
  The relay also acknowledges SCTP's cookie before that is echoed, since DTLS has already proved the address. The channel then opens as the relay's greeting arrives, and costs no round trip of its own.
- **The page.** Firefox honours `stale-while-revalidate` for a navigation (2.10 s), and Chromium does not. A service worker would serve any later visit, but it is more code and can strand a browser on an old version for good; we did not build one.
  A plain `max-age` helps only a visit within a day of the last fetch, which is what a drill's browser makes. Any other pays one round trip more.
- What remains is 130 ms to start the scripts, the worker and the module, and the decoder and the paint.

## What is left

- A join breaks the 2 s promise from a round trip of about 290 ms, and the Go viewer's from about 320.
- Plain WHEP has no standby and no limit on quality, and is never live.
- Safari, phones and hardware decoders are untried. A decoder that is too slow is named as the cause, but the quality is not lowered for it.
