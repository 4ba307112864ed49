# A storm of handshakes among the relays

## The problem

A fleet of 159 real relays became overloaded, and never came back. Each had 980 sessions in their handshakes, though it admitted only 23 offers a second, so most were its own dials. 44% called themselves impaired for want of CPU.

The simulator shows it with 24 relays that pay for their work, 200 cameras and 800 viewers. They keep 12% of their CPU from 20 to 30 s, which ends every session between them, and 45% from then on, which is enough for all the video.
At 56 s, 323 viewers were still dark. The relays were 70% busy and not late, and dialled each other 400 times a second. A dial had 2 or 3 s, and the queue for handshakes was longer than that. So each was given up half done, and dialled again.

## What each change gains

All of them act only while a relay is crowded, that is over 60% busy.

| | viewers with a picture at 56 s | dials between relays a second |
|---|--:|--:|
| before | 477 | 405 |
| no sweeps while eight pulls are opening, and the limit on impairment | 497 | 355 |
| that, and clients that take a long race of waiting dials for a jam (not kept) | 494 | 335 |
| **the second row, and three dials of the mesh at a time, and 8 s for each dial** | **800**, from 46 s on, and on another draw from 54 s | 50 |

In this run the clients made 0.6 dials a second each while dark, and to hold them back changed nothing.

The limit on sweeps gains most in a milder case. With half the CPU and a zone cut off, it cut the pulls that were dialled to a third, and 707 viewers had a standby after 26 s, for 527.

## The clients' storm

The real fleet had one too. 16,500 viewers who had never had a picture dialled a new relay every 700 ms, and dropped each dial after 2.9 s: 140 connections a second for each relay.
A client believes in a jam once a step has come slowly, and these got no second step at all.

- **A connection whose client had left was charged to the handshakes' budget,** for the time that its goroutine took to wake. At 1 ms each, 140 a second are more than an overloaded relay's whole budget. They now count for nothing. That is reasoned and shown by a unit test, and was not measured on the fleet. The simulator never charged for them, which may be why its clients always got through.
- **After sixteen dials, four relays that each keep one waiting are a jam.** Such a client makes under half as many dials. A browser cannot tell that from an outage of its own link, so it needs a refusal or a `crowded` Route as well.
- **To serve fresh connections before those that had waited a second** [was built](a-storm-among-relays-fresh-first.diff) and not kept. With 1,400 viewers joining those 24 relays in 2 s, 678 had a picture at 40 s, for 869. Cameras' first dials timed out, so they settled on the wrong relays, and the pulls took the CPU.

## Impairment

A relay called itself impaired for CPU while half of its region was well. With all relays slowed at once, 16 of 24 did so in the same second, before any had heard the others. Three then emptied themselves 9 s after the trouble was over.
Now a shortage that over a fifth of the peers share impairs nobody, and relays that find that so many have decided at once take it back. In that run none stayed impaired.

## What it costs

- A whole zone that is short of CPU is no longer emptied. Its relays lower layers, and hand on only the viewers that they cannot carry.
- A crowded relay can take up to 8 s to dial a peer that has come back. The peer is not crowded, and dials at once.
- A crowded relay with no NATS looks for missing cameras more slowly while many are missing.
