# A publisher's Still ran after Close

Found by an independent test of the clients.

**How it showed.** The callback went on for 980 ms after `Close` had returned.

**The cause.** Nothing waited for its goroutine.

**The fix.** `Close` does, after cancelling its context.

**The test.** `TestCloseWaitsForAStillThatIsBeingMade`.

**The cost.** A callback that ignores its context holds `Close` up.
