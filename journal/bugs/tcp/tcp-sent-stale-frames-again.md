# TCP sent a plain player stale frames again, and the sluice did not spare it every reset

Found by developers, while they tested other fixes.

**How it showed.** Five Pion players on ICE-TCP, real processes, four cuts of 0.15 to 0.5 s and then a fall to 450 kbps. The relay's kernel sent video again that was up to 1.1 s old, and the players were handed it.
Three of them were also reset, in spite of [the sluice](bug-29-stale-frames-over-tcp.md#the-sluice), and were dark for 3.3 to 4 s, until they dialled again.

**Cause.** A frame's deadline was met once it had left for the first time. A lease ends a steered viewer's retransmissions, but a plain player has none.
And the room in a window is known only roughly, so the kernel is now and then left with a few bytes, which only a reset took back.

**Fix** (`transport/tcp/loan.go`). To reset at each late retransmission would leave Pion dark for good. So a plain player's bytes go to the kernel by `sendfile`, from a file in memory, and it reads those pages each time that it sends.
A packet that is due and unacknowledged is spoilt there. Its length stays, SRTP drops it, and the player takes it for a loss.

**Since.** No player was reset, in two runs. One that waits for no missing packet was handed 6 late frames, for 46, and the oldest was 526 ms, for 1,108.
One that waits 300 ms was handed 88, for 84: it holds the next keyframe back while it waits for what was spoilt, as it would for a loss on UDP. No relay can see to that.
Plain Chromium kept one connection through six cuts of 0.3 to 2 s and five pauses of the relay. It counted 546 packets as lost, and decoded 871 of the 872 frames that it had whole.

**What it cost.** For each plain player on TCP a file descriptor, what is unacknowledged and up to 128 kB more, and two more system calls a write.
A firewall that compares a retransmission with the first sending may end the connection, as the other cure would have. We had none to try.

**Tests.** `TestWhatTCPSendsAPlainPlayerAgainIsWholeOnlyWhileItIsFresh`, `TestWhatTheKernelKeepsBackCostsAPlainPlayerNoConnection`, `TestLentPagesAreFreedAndStayWhole`,
`TestEachLentPacketIsSpoiltInItsTurn`, `TestALoanLastsWhileItsVideoMayBeSentAndNoLonger`.

**Two faults showed later,** and both are mended.
- On a host that gives shared memory huge pages, to free part of one filled that part with zeros. A reader on the same machine, such as a forwarder, had yet to read it, and lost the stream's framing.
  Now only whole pages are freed, so each player there holds one or two huge ones. `TestHugePagesAreFreedAndStayWhole`, which is skipped without the right to make a file system.
- If a write to the file, `sendfile` or `fallocate` failed, so did the connection: in a strict sandbox, every plain player's. Now the rest goes as copies, as on macOS.
  `TestAPlainPlayerIsGivenCopiesIfItsPagesFail`. Our systemd unit allows all the calls.

Forty connections ran for 8 to 12 s under `-race`: half through a TUN device with no offload, 0.5% loss, cuts and conntrack, and half on loopback, some with slow readers.
Of 88,000 packets none was out of frame or another's, and no STUN, DTLS or RTCP was spoilt. No checksum was wrong, conntrack refused nothing, nobody was reset, and no descriptor was left.

**What is left.**
- A paused relay spoils nothing, and its kernel goes on. `TestAPausedRelaysKernelSendsAPlainPlayerNothingAgainLate` is expected to fail.
  A cure [was tried](#tried-and-left-out).
- What left in time and waits in the network, or in the player's kernel behind a lost segment, cannot be spoilt. If what was lost is video, only a keyframe and what follows it can be decoded.
  If it is RTCP, STUN or padding, all of it can. `TestVideoThatWaitsBehindALossIsNotHandedToAPlainPlayerLate` is expected to fail.
  A cure for this was tried too.

## Tried and left out

One Pion player on ICE-TCP, for 40 s a run, on the kernel's TCP through a TUN device that delays and loses.

**For a paused relay: a timeout that only a running one takes off.** `TCP_USER_TIMEOUT` was 500 ms while any whole video was unacknowledged, and none once it had been spoilt.
Cuts of 0.15 to 1 s with 1 or 2% loss then reset nobody, in two runs. With a cut of 1 s, in which the relay was paused for 2 s, two runs each gave:

| | late frames | afterwards |
|---|---|---|
| as it is | 2, up to 1.9 s old | the picture came back |
| with the timeout | none | dark for good |

Nor does it close the gap: the kernel looks at that timeout only from its second retransmission on, and the first may be late already. Two old frames, on a screen that showed an older one, were judged less bad than no picture ever again.

**For video behind a loss: keeping it back.** A video packet's last byte waited until all before it that was not video had been acknowledged. Padding is not video, so each probe stalled, with no loss at all:

| round trip | kbps as it is | kbps with the wait | frames that the wait made late |
|---|--:|--:|--:|
| 30 ms | 3,351 | 1,121 and 1,098 | 0 |
| 100 ms | 3,297 and 3,244 | 290 and 290 | 2 and 3 |

So it kept the player one or two layers low for good, and handed it late frames that it had not had. It left out the keyframe behind lost video, which would have to wait a round trip too.
The other cure is to reset the connection rather than fill the gap late, which leaves Pion dark for good at any cut, [as it did](bug-29-stale-frames-over-tcp.md#the-sluice).
