# Eight cores: slow first pictures, and the slowest frames

**The problem.** Eight cores were to carry 3,400 viewers of the top layer, with at most 10 ms of added delay at p99. They let in 3,200 at 30 ms, and no run counted, since about 1,500 viewers waited over 2 s for a first picture.
Neither had been traced. We put timers round each part of a turn, each task and each call in Control, and counted the frames that were over 10 ms late in each fifth of a second.

**The outcome.** The first pictures were the bench's fault. The delay has five sources, of which three are mended or smaller. [The figures](../../../docs/performance.md#more-than-a-relays-share) still miss the 10 ms.

All runs here have the relay on eight of 32 virtual cores, 600 cameras, and one run for each variant. The host took up to 7% of the cores in some, so small differences mean nothing.

## The first pictures

In one run, 16,550 offers failed with "cannot reach". The bench gave each viewer's media an address of its own, and made every offer from one.
A relay allows one address a burst of 1,600 offers, and then 100 a second. The bench made 280 a second, and first pictures were slow from its ninth second on.
Each offer now has its own address, and no first picture was late in the runs on a quiet host that followed.

We had suspected the relay's throttle on handshakes. With that switched off, 1,525 were late, for 1,550.

## What held the loops

Each row is of 8 or 16 s with about 3,100 viewers.

| In Control | Share of all time | At once | Now |
|---|--:|--:|---|
| Cameras' reviews, 6,500 a second | 5 to 6% | 0.2 ms | Still there, at 4%. A quarter of a review went on reading every viewer's delay, where none had one |
| Each viewer's group, all due at the same instant | 1% | about 1.5 ms for each loop | A group with one member and no other relay runs apart |
| Looking for shared queues | 2% | 1 ms | Apart. Only a change of group waits for Control |
| The health sample: three passes over all viewers | 1% | 5 ms, twice a second | Each loop counts its own, and the first adds them up |
| The operator's snapshot of all cameras | under 1% | 5 to 8 ms, each second | Each loop describes its own |
| **All of Control** | **11%** | 1.8 ms at p99 | **5%**, and 0.6 ms |
| **The other loops' waiting, added up** | **0.77 cores** | 4.7 ms at p99 | **0.33**, and 2.6 ms |

The first health census still added up its parts in Control, and that alone held the loops for 2.8 ms.

The waiting was also counted as CPU. Turns took 5.9 cores when the process used 5.2, and a relay turns viewers away at 6.4. A loop's sleep is now left out of the cores, though not out of that loop's own time.

**None of this moved the p99 by itself:** 25 to 29 ms before, and 19 to 27 after. It had been our first suspect. It lets more viewers in, and matters more in a large fleet, where reviews cost more.

## What made frames late

One frame in a hundred is about 930 a second. These are frames over 10 ms late, after the changes above.

| Source | Late frames | What was done |
|---|--:|---|
| A collection of garbage. It takes 30 to 45 ms, and Go's idle processors all mark, beside eight loops on eight cores | 6,000 to 12,000 each, every 6 s | A heap that is pressed may now double. One comes every 17 s, and a viewer takes 280 KiB for 200 |
| The [common ramp](../shared-links/shared-uplinks.md), in which every viewer pads at the same instant | 2,000 to 11,000 each, about every 10 s | Nothing. It is how viewers find that they share a link |
| All the time between those, in which turns 4 ms apart use up half of the 10 ms | 1,500 to 2,500 a second | Among several loops, turns are now 2 ms apart. The median fell from 5.0 ms to 2.7. Turns of 1 ms gave 2.2, for 3% more CPU than those of 4 |
| The rig. Linux 6.18 has the sender's core free each packet that a local client reads | 22% of the relay's profile | `sysctl net.core.skb_defer_max=0`. It is gone from the profile, but the host was too noisy to show a gain |
| The host, which stops a core for 20 to 100 ms | Up to all of them | Nothing can be |

With collections switched off and turns of 1 ms, the p99 was still 20 ms, so no one of these is the cause. A loop that works for 75% of its time takes three times as long to catch up as it was held.
With 2,936 viewers, at 63%, it was 11.7 ms.

Not built:

- **Lower priority for the collector's threads.** Go moves goroutines among threads, so each loop would need one of its own from the start. A thread of low priority that holds a lock would then stop a loop.
- **Reviews outside Control.** A review may dial, claim, plead or move, and fourteen functions would each have to stop short of that.
- **Less garbage.** It is 15 MB a second: a third is the operator's sample, a sixth Pion's DTLS records, and an eighth Pion's pools, which each collection empties.

## Where eight cores ended

On a quiet host, with all of the above and that `sysctl`, three runs let in all 3,450 and counted. Their p99 was 12.1, 20.7 and 11.5 ms.
With 250 KiB for each viewer, a collection comes about once in the 16 s that were measured.
There is no figure for `12c7ac3`. In its one run on eight cores no video came, and we did not find out why.

## One core: the last figures are lower

In alternating runs, one core carried 1.53 to 1.55 times the viewers of `5e48cfb0` on thin links, and 1.06 to 1.23 times on the top layer. [Runs side by side](quiet-viewers.md) had given 1.58 to 1.66, and 1.28 to 1.37.
Part of that is the code. Side by side on the top layer, `c5d76ccd` carried 599 and 611 where `be7a0fa3` carried 617 and 634. With the `sysctl` it carried 865 and 879, for 901, and `5e48cfb0` 684.
We did not trace those 3%. The rest is the host or the method: `12c7ac3` alone ranged from 503 to 632.
With the `sysctl`, three more alternating runs gave 1.50 to 1.73 on thin links, and 1.23 to 1.30 on the top layer.

With the default layers, whose lower two have half the frames, we expected a core to carry more viewers. It carries 3 to 11% fewer. We did not trace that either.
A frame of twice the size may be too large to [leave whole](a-frame-at-a-time.md#whole-frames) on a thin link.

Six rigs at once on a slow host filled each relay to 70 or 80%. Four of twelve such runs broke a promise, three of them over a hundred times. None of five with `5e48cfb0` did, which had let in far fewer. An earlier set on a host that was taking 6% of the cores was worse.

## One core: what is in the way of the roofline

The profile of the top layer is flat. Go's AES-GCM takes 20% in both directions, and the kernel 30%. Outside those, only the one copy of each packet is over 1.3%.
These were counted, with 240 quiet viewers, or tried.

| | Gain | Why it is not shipped |
|---|--:|---|
| Small datagrams ride with video. A viewer's Pongs, Proofs and ICE answers are 5.8 sends a second, beside 32 of video | under 1.5%, by the count | A Pong would wait up to 33 ms, and the viewer must be told for how long |
| Quieter cameras and standbys: 5.2 sends and 1 send a second, for each viewer | under 1% | A camera's rate control times its reports |
| Always setting DF, so that the kernel draws no IP ID | 1.3% of the profile. In seven pairs, a median of +6%, from -13 to +15% | Narrow routes rely on fragments, and every relay's packets would change |
| A profile-guided build | A median of +6% in ten pairs, from -4 to +20% | It compiles every dependency again, for five minutes of CPU, in each kind of build that the tests make |
| A replay window that is a ring, in place of Pion's | 1%, by the profile | It is part of SRTP's safety |

Pairs that ran side by side on 32 virtual cores differed by a tenth with no change at all, so only the profile can show such gains. Together they might give a tenth.
Twice the viewers of `5e48cfb0` would need [a cipher and SRTP of our own](each-send.md), or a way past the kernel's UDP.
