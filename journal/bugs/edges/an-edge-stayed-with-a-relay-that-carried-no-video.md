# An edge stayed with a relay that carried no video

**Found by** an independent test of `e0295162`, on real processes.

**How it showed.** The relay in `--upstream` answered HTTP, but its video port was cut off from the edge. Every new picture at the edge stayed dark, though two other relays were within reach. A total cut of that relay did no harm.

**The cause.** An edge turned to its spare relays only when HTTP failed.

**The fix.** A pull or an uplink that has tried the named relays in vain for 4 s tries the spares too. It does not within 5 s of an outage of the whole link, or video would settle on a far relay whenever the link came back.

**The test.** `TestAnEdgeTriesItsSparesWhileItsGatesCarryNoVideo`. On real processes all five viewers had a picture. Each new camera pays the 4 s, since the edge does not remember the failure.
