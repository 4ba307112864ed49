# Freezes that are left (open)

Found by the search in simulation, the audit of tests and documents and the review of the viewer.

| Where | What is known | Test, expected to fail |
|---|---|---|
| A thin way back: frozen 12 to 14% by WebSocket, for 28 to 30% before [reports were thinned](../shared-links/bug-35-redials-fill-the-way-back.md) (3 seeds) | The middle layer's acknowledgements take three quarters of it, and thinned reports the rest. Each burst of half as much again on the way down, probably a probe, overfills it, and connections are reset. Thinning reports for good did not help. Not tried: a relay that takes a queue on a TCP viewer's way back for a limit | `thin-way-back` |
| A relay that keeps stalling | The clock's margin refuses frames that were held up | `starved-relay`, `crowd-on-a-starved-relay` |
| Beside BBR: 1 to 5% | Its queue overflows, and repairs wait in it. Not traced | `beside-bbr` |
| Lossy TCP: 9% at 1% loss and 150 ms | Reno's window falls under the layer's rate. [Several trials failed](../../decisions/tcp/tcp-window.md) | `lossy-tcp` |
| Two frames a second: 13% | Not traced | `two-frames-a-second` |
| A keyframe under a limit that was read low | It keeps to the limit, and is late | `TestAKeyframeIsNotMadeLateByALimitThatWasReadLow` |

The scenarios are cases of `TestThePromisesHoldWhereABugIsKnown`. None of these is fixed yet. Bystanders of a fault have also been seen frozen for 0.2 to 1.7 s, in 19 of 300 generated cases; `bystander-on-a-thin-link` shows one kind on 7 seeds of 20, and none of them freezes then without the fault. It comes 1 to 1.7 s after the drain, which is when a new standby is dialled; that the handshake is the cause has not been traced.

On real processes a viewer on 345 kbps also froze just after its join, in 38 of 44 short runs (37 before the last fixes), once for 1.7 s. The simulator shows such freezes behind a queue of 50 to 100 ms:
`join-on-a-thin-link`, expected to fail. Neither has been traced, so that they share a cause is a guess.
