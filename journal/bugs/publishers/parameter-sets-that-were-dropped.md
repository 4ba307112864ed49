# A waiting encoder's parameter sets were dropped with its pictures

**Found by** an independent test of the clients.

**How it showed.** A WHIP encoder sends its SPS and PPS only when they change. As a spare, it stayed dark when its turn came. If it changed its size while displaced, every later frame was garbled.

**Cause.** The relay puts the last sets that it has seen on a keyframe that has none. It saw only those of packets that it used, and a waiting publisher's are dropped.

**Fix.** Packets with parameter sets are noted as they arrive, and reach the framer in order, whatever becomes of their pictures.

**Test.** `TestParameterSetsThatCameWhileAnEncoderWaitedAreUsed`.

New sets that are lost on the way are [another bug](../cameras/parameter-sets-that-were-lost.md).
