# A sounding that ran out of time counted as cleared

Found by a tester of [the soundings](a-policer-under-a-websockets-layer.md), on a kernel's own TCP.

**How it showed.** WebSockets behind a policer of about 1.4 Mbps kept a layer that takes 91 to 96% of it. Their soundings had met loss after loss.

**The cause.** A policer was believed only if it dropped three segments at a time. A thin one drops two or three. So the push ran its 10 s, with 20 to 55 losses, and the edge was then taken for cleared. A bar could be lifted in the same way.

**The fix** (`probe/sounding.go`). A push that runs out of time bars its edge if it has met 18 losses of two segments or more, has passed 90 to 100% of the edge, and a quarter of its packets have met no queue. Any other still clears it.

**The test.** `TestASoundingThatRunsOutOfTimeBarsOnlyAThinPolicer` fails without it. With five viewers behind such policers, `right_layer` broke on 16 of 40 fresh seeds, and breaks on 6. It has not been run on a kernel's TCP again.
With a policer that is then raised, it broke on 10 seeds of 20, and breaks on one, as it did before.

**Tried, and left out.** To bar at the twelfth loss left 2 seeds of 40, but also barred 12 times where there was no policer: behind a queue of a few packets, and with loss in bursts.
Without the tests of rate and queue, a bar at the end of the push did so too. With them no figure changes on six such kinds of link, on 16 fresh seeds each, nor in any scenario that has a WebSocket.

**The cost.** Those viewers lose a layer that they should not have had, and are sounded again every 17 s: in the mean they get 342 kbps for 359, and padding is 50% of that, for 48%.

**What is left (open).** `websocket-on-a-thin-policer` is expected to fail. On those 6 seeds a viewer is too high for 4 to 16 s. The bar can come late, a push can pass just under 90% of the edge, and a burst can pass for more than any bucket holds.
Jitter of a few milliseconds should hide a thin policer from this rule, which was not measured.
