# Bug 27: two relays sent to one WebSocket viewer

Found by the search in simulation and the audit of tests and documents.

**How it showed.** `one_feed` broke on the wire, in three ways. Nothing doubled was shown.

| | cause | fix | seeds that broke: before, of 20 | after, of 40 |
|---|---|---|--:|--:|
| A one-way cut | The feed gave its lease up and said so, but left the kernel its old deadline | `tellExpiry` passes the surrender on | 20 | 0 |
| A loss in a drain | The old relay let the heir start once its last packet had left. If that was the connection's first loss, it left again | The lease ends at the handover, so a connection that still holds video is reset | 6 | 0 |
| A new address | The viewer took the reset for the relay's word. The relay's kernel had sent it, and was still sending to the old address | The lease is waited out (`Viewer.Closed`) | 20 | 0 |

At first a standby that was older than the relay's last answer could still start at once, which kept the quick failover from a relay that was killed.
But a firewall may reset one connection toward the viewer alone, and that looks just the same. So the end of a WebSocket is now always waited out, unless the relay had said that it has stopped.
Over ICE-TCP a relay says goodbye by DTLS, so there the Go client waits out every break, as the page already did.

**What it cost.** A new address on a WebSocket now freezes the picture for the lease. With one every 2.27 s, the frozen share rose from 10.6% to 30.8%, and 14 seeds of 40 have a gap of over 2 s.
A killed relay costs a WebSocket viewer the lease too: in `only-tcp.yaml` the failover takes 1.12 s, for 0.54, and `only-tcp-faults.yaml` is frozen 3.5% of the time, for 2.9%.
So does a relay's own reset for late video, which [was made rare first](../../decisions/tcp/tcp-window.md#dips).
The Go client's failover from a killed relay over ICE-TCP waits for the lease too (not measured). A drained relay resets a connection that it used to close.

**Tests.** `regressions/websocket-surrender.yaml` and `websocket-handover.yaml`, `TestOneRelaySendsToAWebSocketThatChangesItsAddress`,
`TestOverTCPAFeedThatSaysItHasStoppedTellsTheShellToo`, `TestAResetIsNotTheRelaysWordOnALineThatIsNewerThanIt`, `TestAResetThatAFirewallMadeIsWaitedOut`.

**Checked since.** In 76 storms of faults with WebSockets, `one_feed` broke 289 times before and never after. Drains on the kernel's own TCP froze nobody in 52 handovers, four of them Chromium's.
In a drill on modelled TCP, a new address froze the picture for about 0.9 s, where it had been 0.3 s.

**What is left.**
- From about 60 ms one way a drain can freeze a viewer on a clean WebSocket, as it could before: 32 times in 120 simulated drains of eight such viewers, for 36.
  `lab/sim/testdata/open/far-websocket-drain.yaml` shows it, and is expected to fail. It has [since been made rarer](../failover/far-drains.md).
- The real transport gives the farewell 3 ms to leave before it resets, and a retransmission could fall in that time.
- After a farewell that the viewer asked for, the kernel may retransmit if the acknowledgement and the viewer's close are both lost.
- A relay that is [cut off and paused](../../decisions/tcp/one-feed-over-tcp.md#what-remains).
