# Each base keyframe waits behind another layer's (open)

Found by a developer, with the generated bad spells.

**How it showed.** In [bad spell](../../decisions/lab/recovery.md) 11597 both viewers are dark for good once the uplink has narrowed to 5.1 Mbps. It needs neither the spell nor a WebSocket.

**The cause.** The camera makes no keyframes on request, and its layers keep one period. The base layer's comes two frames after the middle layer's, every time.
That takes over 200 ms to leave, and the base layer's head start (`upload/order.go`) is 40 ms, so its keyframe leaves 120 ms and more after its capture. It needs 130 to 180 ms on the viewers' links too, and is always late.
Other seeds put the keyframes elsewhere: none of 15 is stuck.

**Tried, and left out.** A base keyframe went ahead of the higher layers once it had waited 40 ms, and then also at once. A picture came, but one viewer or both still lost it again and again.
These links leave a keyframe almost no time to spare anyway, and the rule would make the higher layers' keyframes later on every tight uplink.

**The test.** The case is in the list of `TestNobodyStaysStuckAfterABadSpell`, which is expected to fail.
