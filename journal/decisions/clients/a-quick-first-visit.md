# A quick first visit

## The problem

At 0.8 Mbps a first visit took 9.6 s to its picture, and LiveKit's 2.9. The aim was a still in 2 s, and live video in 6.
Such a link carries about 92 kB a second, and a session and its first keyframe took 0.6 s. So 6 s leave room for 475 kB. We sent 605.

## What each change gained

In Chromium behind `steadycast link`, at 800 kbps and a round trip of 50 ms. Each row is one run on a busy host, so it is good to about 0.2 s.

| Change | Still | Live |
|---|--:|--:|
| Before | none | 9.6 s |
| `link` passes Brotli on. It had taken that away, so this was the lab's fault | none | 7.6 s |
| The module in two parts, of which the first is 380 kB | none | ready at 5.5 s, where it had been 7.0 |
| A still, asked for by the player; and dialling during the download | 3.6 s | 6.2 s |
| The page's first scripts minified, from 78 kB to 58; and the still asked for before they have come | 3.4 s | 5.9 s |
| The still's keyframe asked for as urgent; 15 kB more of Go's tables in the second part | 1.3 to 1.4 s | 5.1 to 5.7 s, in four runs |

With the wall's code and others' the first part then grew from 369 to 376 kB. On three cores of a busier host, four more runs took 5.8 to 6.2 s, so the aim has no margin.
[A margin](#a-margin) was won later.

Dialling ahead took the time from a ready module to its first answer from 435 ms to 120.
The still must be across before the module's download fills the queue. When it lost that race it took over 2 s more, which we put down to a lost packet and TCP's timeout.

## Splitting the module

Of 353 kB of code, a viewer's start ran the functions of only about 100. Most of the rest is the collector, the scheduler, panics and tracing.

| Way | |
|---|---|
| TinyGo, or `wasm-opt` | Go must remain the only tool |
| A small viewer in JavaScript, until the module has come | A second proof of each frame's age |
| Plain WHEP until then | It moves without any proof, and takes half of the link from the download |
| Send first only what a recorded session ran | The list would go stale with each change to the viewer, and a failover would stand still for the rest |
| **Hold back some files of the runtime, less what a rehearsal runs** | Chosen. All our own code and the libraries come first |

Go's linker puts every function in one table, and keeps all its state in memory and eight globals. So a second module can share those, and each can have stubs for the other's functions under the same numbers. No code is rewritten.
If a stub is called too soon, the worker fetches the rest at once and stands still for it. That happened in the first trial, since `sync.Pool` calls into the scheduler's file. A test now has a picture and a failover with the rest withheld.

The build rehearses the module in wazero. A committed list of functions would have needed no library, but would have to be made again for each release of Go.
The stubs and the second compression cost about 20 kB in all. Leaving out what only a trace or a `GODEBUG` setting runs gave 14 back.

The rest would stop the new picture on a thin link, so the page asks for it to be spread over about twice as long as the first part took. Ranges would have needed no help from the relay, but a browser cannot decode a range of Brotli.

## A margin

Blanking each kind of operand in the first part's code, and compressing it again, showed what takes room. Of 253 kB, return addresses took 34, the offsets of loads and stores 39, the numbers of locals 27, and the depths of branches 24.
Go pushes a return address that holds its function's number, and after each call branches out by a depth that differs every time. So no two calls look alike.

| Change to the code, each by itself | Saves, kB, at Brotli's quality 10 |
|---|--:|
| The function's number comes from a new local, the last | 7 |
| The same, with that local third in every function | 13 |
| The branch that unwinds is a return | 11 |
| **Both of those** | 24 |
| Also 32-bit sums for addresses, and no alignment hints | 1 more, so we left them |

Separate streams for each kind of operand would save more, but the file would no longer be WebAssembly, and the page would need a decoder.

| | First part, kB | Rest, kB | Live at 0.8 Mbps |
|---|--:|--:|--:|
| Before | 376 | 172 | 5.76 s, in one run |
| Calls made alike | 356 | 160 | 5.35 to 5.57 s, in five |
| The powers of ten wait for the rest | 345 | 171 | 5.26 to 5.59 s, in six |

With `steadycast camera`, the new picture then stopped for over a second in three runs of four. The controls for looking again are twelve files, 27 kB with the other late scripts, and were imported at the first frame. They raised the frames' age by over 100 ms.
After a slow download they are now minified, and fetched one at a time. The next four runs had no stop.

## If the page's relay dies before the rest has come

The rest could come only from the relay that served the page, and the collector then ended the player. It now comes from the relay that brings the video, once the first download has stood still for 3 s.
That is code from an address that a relay has named, so the first part holds the rest's SHA-256, and the browser checks it. A relay of another version fails that check, and is not asked again for a minute.
The download that cannot wait still goes to the first address alone, since a synchronous request has no such check.

## Far links

With a round trip of 600 ms, the first delayed picture took 15.3 s:

| Step | Seconds |
|---|--:|
| The page, and 35 scripts on six connections of HTTP/1.1 | 5.5 |
| The module, in TCP's slow start | 3.3 |
| The rest of the dial | 2.4 |
| Until the relay says that it is too far | 1.3 |
| Asking for a delay, a keyframe, and time in hand for repairs | 2.7 |

The dial began only 0.7 s before the module was ready, since slow start makes the time that is left look long. It now begins with the download's first bytes if those took 250 ms, which gains about 1 s.
HTTP/2 would gain about 3.5 s, but the relay's limits count connections, and its WebSockets need HTTP/1.1. Fetching the module beside the scripts would gain about 1 s more, and put off the still on a link that is also thin.

## What we left

- One bundle of scripts would save about 0.3 s more here, and 2 s at a round trip of 360 ms by HTTP/1.1. But a proxy replaces `aliases.js`, and the parts that load later must share the page's modules.
- A portal's own page has no `early.js`, so its still races the download.
