# What a WebSocket costs a relay

## The problem

At `b42cf987` a core carried 63 to 73 viewers on WebSockets with TLS, a third of what it carried on UDP (`bench --websocket --secure --viewers 60`).
`perf` showed why. Each packet was copied, queued, and written by its connection's own goroutine, which asked the kernel two questions and then sent it: 47% of the relay.
The feed asked two more for each packet (6%), and the copies and the answers were garbage (16%).

## What was tried

All runs are of 60 viewers on three cores of a busy virtual machine, clients included. Runs in turn differ by a fifth, so small gains were read from the profile, or from two relays side by side.

| change | viewers a core | how it was seen | kept |
|---|---|---|---|
| none | 73 | alone | |
| One send for a frame, by whoever has it; one `TCP_INFO` for a frame; shared buffers | 127, 147 | alone, under `perf` | yes |
| ... of which the feed's questions | 6.3% of the old cost, then 1 to 3% of it | profile | |
| The loop reads too | 199 for 173 | side by side | yes |
| Our own four bytes of framing, past the library's locks | would save 6% | profile | no |
| One TLS record for a frame | would save 4% at most | profile; not built | no |

Together, beside `b42cf987`: 214 for 63 with TLS, and 236 for 70 without, where the old relay delivered only 96.5% of the frames.
In turn on a quiet machine with eight cores, at `b7d173db`: 298, 315 and 284, for 74, 78 and 86.
An idle standby costs 140 us a second and 50 KiB, for 295 and 59. What memory is left is mostly not ours: the buffers of TLS and the library, and the reader's stack.

**Writing.** The sluice, which keeps video out of the kernel until the window has room, never waits. So a connection that has one from the start needs no queue and no writer.
Control messages of the same turn leave in the same send. None is held for the next frame: a pong that waits would lengthen the round trip that the viewer measures.

**Asking.** If the kernel had nothing unsent, it has nothing unsent until we write, so the backlog is then zero without a call. The write uses the same answer if it is under half a millisecond old, and shows room for all.
The clock is still read after it, so a pause cannot make a late frame leave.

**Reading.** A report woke a thread in Go's poller, which woke the loop. TLS and the library both expect a read to wait, so their reader became a coroutine (`iter.Pull`) that the loop resumes.
The socket has to be taken from Go's poller, by `dup` and `close`, or that still wakes.
The first design would have let one viewer's burst of 43,000 pings be answered on the loop. So the loop works on 8 KiB a second of each connection, and beyond that, or before any wait, the coroutine moves to a goroutine.

## What was left alone

- **One TLS record for a frame.** A record can be decrypted only when all of it has come. Twelve packets take 23 ms on a link of 5 Mbit/s, and would all seem to arrive at its end, which the estimator would read as a queue. The simulator has no records, and would not have shown it. This was reasoned, not run.
- **Framing.** It was built, and taken out again: it was a second copy of the protocol.
- **ICE-TCP, and systems other than Linux**, keep their queue and goroutines.

Of what is left, the kernel's sending is 19%, of which 6 points are the waking of the bench's clients. The cipher is 5%, and reading 8%.

With 200 or 250 viewers and their clients on the same three cores, four runs got 94 to 100% of the frames, and the two that were long enough to be judged broke `right_layer`.
With two cores for the relay and two for the clients, one run of 200 broke no promise, at 277 a core.
