# A crowd was miscounted while one of its relays was unheard

Found by a tester of [bug 44's fix](bug-44-a-crowd-without-nats.md). The code before that fix did the same in simulation. On real processes it froze in 1 run of 5, and after it in 4 of 5.

**How it showed.** 24 viewers shared an uplink, and the relay of half of them was cut from the cluster, or from NATS alone. 12 s later the other relays lifted their viewers, and 13 to 20 of the 24 froze for up to 0.9 s.
A site's stated capacity was exceeded, by up to 9%. When the relay was heard again, the whole crowd could fall to the base layer for 7 to 16 s.

**Cause.** The others let its tally expire, and took their own viewers for the whole crowd. What they then learnt of the link was later divided among all.

**The fix** (`share/unheard.go`). A silent relay may be dead or serving, and only its viewers can tell which. While over a twentieth of the crowd is unaccounted for, every relay does as the silent one does, and as all do without NATS.
Ramps then still read the fair share, so a dead relay's viewers who never come hold nobody under it. That ends when:

- the relay sends a tally, or is heard on NATS for some rounds and sends none;
- its viewers have failed over to the others, or as many have begun afresh within 40 s, as plain players do;
- or 5 minutes have passed. The capacity is then scaled down to those who are heard, and up again if the relay comes back.

For that a tally has `coming`, `moved` and `whole`. An older relay ignores them, and miscounts as before.

**A second bug** showed in the trials, on some seeds of a plain kill. Viewers who failed over together to a relay that had none of their crowd were not counted for 3.5 s. If just one was counted elsewhere, they were taken for strangers
to their address, formed a group of their own, and overfilled the link. They are now company for each other at once.

Both scenarios broke before, and now hold on seeds 1 to 20. Many newcomers meanwhile can still change layer together: see [bug 44](bug-44-the-rest.md).

On real processes it is not settled. Two runs on a host that kept stalling, for up to 165 ms, had freezes before the cut began. With the relay cut from the cluster, nobody froze during the cut, but five were a layer low for up to 18 s, four of them since before it, and three once changed layer in a second.
With it cut from NATS alone, 14 of the 24 froze once, for up to 1.9 s, just after the worst stall.

**Cost.** Meanwhile no leftovers are handed out, and ramps are as deep as without NATS. If a relay dies and its viewers never come back, their part of a *stated* capacity lies unused for those 5 minutes.
If it serves on unheard for longer, a stated capacity that is less than the link's can be exceeded. So it can if as many newcomers as it has viewers arrive in the first 40 s.

**Tests.** `share/unheard_test.go`, and in `regressions`, `crowd-beside-a-cut-off-relay` on 21 seeds and `crowd-moves-to-a-new-relay`.
