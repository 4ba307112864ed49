# Bug 49: a Go publisher that was held up for 1 s froze its viewers for 5 s

Found by the check on real processes.

**How it showed.** An encoder was held up for a second and then wrote what had waited. The picture stopped for 5.07 s.

**The cause.** The ration charged a keyframe at its capture. One from a second ago was paid for already, so the next old frame was asked to be one too. All were too old to send, and they used up the budget for 5 s.

**The fix.** A keyframe that is past the deadline when it is written is charged then (`publisher.WriteFrame`). Others are charged as before, so it costs nothing.

**The test.** `TestAnEncodersBacklogDoesNotUseUpItsKeyframes` fails without the fix.
