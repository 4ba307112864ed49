# A page that has stopped

*This was the JavaScript player. The page now [makes its own reports](../../decisions/clients/one-viewer.md), which stop when it does, so the rule about Pings is gone.*

**The problem.** After a rolling upgrade, an inspector who left our page was fed for up to 49 s more, beside whatever they watched next.

**The cause** has two halves. Chromium 156 refuses the back/forward cache to our page while it watches (`notRestoredReasons` says `rtc` and
`mediastream`), so leaving it destroys it, and the video stops within 6 ms. Once the player has moved to another relay, Chromium does cache it, with its
connection open. That is why it took an upgrade. Then the page's script and its worker stand still, but the browser's network thread goes on sending
transport-wide reports, and any report renewed the lease. A page frozen by `Page.setWebLifecycleState` is the same case, and needs no upgrade.

We also found that a page which came back from the cache never showed a picture again, though it was fed.

| option | |
|---|---|
| Close on `pagehide` and `freeze` | Done, and the quickest. But it does nothing for a script that is stopped without warning, or whose goodbye is lost. |
| Count a page's lease from its echoes alone | An echo is up to 500 ms and a round trip old when the next replaces it. The lease has 250 ms beside its [credit](../../decisions/failover/lease.md), so every page would live on credit. Not built. |
| Count it as before, but end it when no Ping has come for a lease | **Chosen.** It only ever ends a lease sooner, so nothing that a viewer or a standby relies on changes. |

The rule is only for sessions with a data channel. The Go viewer's reports come from the machine that pings, and a stock WHEP player has no lease.
Likewise only a page's own messages now keep its seat and its session, which a stopped page used to hold for as long as its browser reported.

Video on the wire after the page had stopped, in Chromium on loopback, where the lease is 800 to 900 ms. The test looks for 3 s:

| | before | now | now, with `pagehide` and `freeze` kept from the player |
|---|--:|--:|--:|
| frozen | all 3 s | 0 | 0.5 to 0.7 s |
| left after an upgrade | all 3 s | 0 | 0.5 to 0.7 s |

On two starved cores one run took 0.9 s. On `pageshow` or `resume` the player starts afresh. A hidden tab keeps its lease, since a worker keeps its time.

**What it costs.** Pings come from the page's main thread, every 250 ms. A page that blocks that thread for over about 520 ms plus the round trip can now
lose its picture until a keyframe. We feared the same of lost Pings, but the player repeats a late one every 60 ms. Freezes in 35 s, by Chromium's own
count, three runs each on a very busy host (`witness -delay -loss`):

| | without the rule | with it |
|---|--:|--:|
| 100 ms round trip, 2% loss | 1, 1, 2 | 1, 3, 3 |
| 200 ms, 5% | 29, 31, 34 | 27, 28, 32 |

Three runs cannot rule out a small cost. Firefox and Safari were not tried.
