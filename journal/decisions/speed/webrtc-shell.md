# The WebRTC shell

**The problem.** A relay's logic is one state machine, and something must give it sockets, ICE, DTLS and SRTP. Pion's
PeerConnection does all that, with goroutines for each viewer and a system call for each packet. So the shell uses Pion's STUN, DTLS,
SRTP, SCTP and SDP packages directly, and PeerConnection only in tests, as a peer that shares nothing with ours. It was never built the
other way, so there is no figure of ours for that. [forwarding-cost.md](forwarding-cost.md) is about its speed.

## One loop that reads its own sockets

A goroutine that reads into a channel is simpler. But after a pause the loop's timers would fire before that goroutine had run, and
the machine would take its own absence for everybody's silence. The loop therefore reads all that arrived before a turn began, with
the kernel's timestamps, and only then advances the machine. The reader goroutine remains for macOS and for TCP.

**A wrong guess: one port for everything.** Two sessions between the same two sockets cannot be told apart, and relays pull many
cameras from each other. Each dialled session has a socket of its own.

## What proves an address

A signed STUN check does not: whoever sees one can send it again from a forged address, and whoever holds a token can sign their own.
So the relay, though it calls itself ICE-lite, sends a random check back, and only a signed answer from that address moves a session.
Until then an address gets three bytes for each that it sent. That is enough for DTLS, which is a proof too, so a client that answers
no checks still connects, and no cookie round trip is needed.

Three times was too little twice. An 8-byte report did not pay for the check that it should draw, until credit counted headers. And
a passive client sends one small check and waits, so it is given enough for our ClientHello.

## Following a viewer whose NAT rebinds

A browser's next check may be 2.4 s away, but its next report is due within 62 ms. SRTCP from an unknown address is therefore tried
against the sessions that expect its SSRC and index. (The SSRC alone will not do: receivers tend to use 1.) Such searches get a
twentieth of the loop's time at most. A Go viewer with nothing to report sends a check after 60 ms without video.

**This misses the mark on long paths.** The report goes up, our check down, its answer up and the repair down: four trips, which in
`steadycast sim` is over 200 ms from about 42 ms each way. Sending on the first authentic report would halve it, but would let any
viewer aim 3.5 Mbps at a stranger. We kept the proof.

## After a pause

Packets that the machine chose before a SIGSTOP may be too old after it, or the viewer may have moved on. Each batch carries the
machine's time, and no write starts more than 30 ms after it. Any write over 5 ms late is reported.

**A wrong guess: that reporting is harmless.** Each report stopped every probe on the relay. On a machine at a load of 20 to 35, viewers
got 12% to 38% of the top layer's frames in three runs of `steadycast bench` out of six. Now a delay under 20 ms only spoils its own
samples, and the next run, at a load of 44, gave 99.9%.

## Floods

Dropping a stranger's datagram costs the loop about 3 us, much of it in reading it. Two threads sent random, RTP-like and STUN-like
datagrams for 12 s at a relay under `steadycast bench --viewers 120`:

| | datagrams a second | read by the loop | top layer's frames delivered | added delay, p99 |
|---|---|---|---|---|
| counted and dropped in the loop | 655,000 | 3.5 M | none | |
| sifted in the kernel | 886,000 | 0.22 M | all, and no promise broke | 2.2 ms |

A connected socket for each session would also keep strangers apart, but older kernels search those one by one for every datagram.
An eBPF map needs privileges. A classic socket filter needs none, and can hold the sessions' addresses as an 8,192-bit bitmap. It is
attached only during a flood, and passes a sample of strangers so that newcomers can still get in. It cannot help against a flood
forged in a session's own name, and with a thousand sessions it takes about a tenth of all addresses for known.

## TCP

TCP delivers everything, however late. The kernel may hold only 8 KiB that it has not sent, and the rest waits in a queue of ours for
100 ms at most. To the feed that is a link with a short queue, so it needs no case for TCP, but for [its lease](../tcp/one-feed-over-tcp.md).
