# Limiting a wall's quality froze its main picture

Found by an independent test of the inspector's page.

**How it showed.** On 500 kbps, with the small pictures paused, "Up to Low" stopped the main one for 21 s of 100.

**The cause.** `Thrift` took a picture that had all it asked for as proof of room, and kept bringing the small ones back.

**The fix.** A base layer that is held there by a limit proves nothing.

**The test.** "a limit on the quality is no sign of room", in `web/test/thrift.test.js`.

**The cost.** Under "Up to Low", pictures that were paused stay so though the link widens, until the limit is lifted. Their tiles say so.
