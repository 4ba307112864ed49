# A restarted sender was taken for a loss

Found by a tester of the clients, in the fix of a source's losses.

**How it showed.** A `udp://` sender that was restarted stayed dark for its whole keyframe period: 9 s, where it had been 2.

**The cause.** After timestamps had gone back, the next ordinary step passed for a gap, just after the new keyframe had gone in.

**The fix.** The jump itself is the gap, and the usual step is kept across it (`camera/packets.go`).

**The test.** `TestASenderThatStartsAnewWithAKeyframeIsNotDamaged` fails without it.

**The cost.** None.
