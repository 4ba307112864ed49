# A slow viewer in an office changed layer every 10 to 20 s

Found by two independent studies in the simulator, which bisected it to c18df565 and proposed the fix.

**How it showed.** A viewer with 1.1 Mbps of its own, behind an office's link, took the 1.2 Mbps layer again and again, on 20 of 20 seeds.

**The cause.** Its ramps ended early, so it rightly left the crowd. One rule then presumed it back in for its address alone. Padding only for the base layer, it never met its own limit, agreed with the crowd, and was given the fair share.

**The fix.** That rule is gone. To remember each member's own limit did worse in those studies.

On two seeds of 60 it still flapped, since it had never left the crowd. A member that has lost two climbs in a row, each within 3 s, now pads for the layer that it would be given, and so meets its own limit.

**The tests.** `TestASlowViewerInAnOfficeKeepsToItsOwnLayer` and `TestAMemberThatKeepsLosingALayerMeetsItsOwnLimit`.

**The cost.** The reports of 197 pinned scenarios are unchanged. It was not run on real processes. A member can still keep a layer that takes 86 to 88% of its own link.
