# Bug 3: a viewer that wound its report clock crashed the relay

Found by the security review.

**How it showed.** With 600 KB of reports, a viewer moved its clock by centuries. The queue and the noise overflowed below zero, and reading a ramp ran off its ring.

**The cause.** Each report may move the clock by six days, and nothing bounded the sum.

**The fix.** The ledger holds the far end's clock to its own (`path/farclock.go`). Every packet's delay must lie within two minutes of an anchor, which follows the delay at 1% of the time that passes. A step beyond that is taken out, and the packet counts as having met the delay of the one before. A publisher reads its relay's reports through the same ledger.

A first fix only clamped the queue to 24 hours. It is gone. It also left an honest player whose clock was set an hour on with an hour's queue; such a step now costs nothing.

**The cost.** A few additions for each packet reported. No pinned scenario's report changed, of the 79 that were compared.

**Tests.** `TestAViewerThatWindsItsClockHarmsNobody`, `TestTheStepsOfAReceiversClockCannotAddUp`, `TestAnHonestClockThatIsSetAnewShowsNoQueue`, and `TestHostilePeers/clocks`.

**What is left.** A step of under two minutes cannot be told from a queue by its size, so a viewer can still claim up to four minutes of queue or noise for itself. What that can draw is bounded elsewhere (bug 11).

All three crashes were one feed's arithmetic, and nothing recovered from them. [The next is contained](../../decisions/access/containing-panics.md).
