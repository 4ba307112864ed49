# Limiting a wall's quality froze its main picture

Found by an independent test of the inspector's page.

**How it showed.** On 500 kbps, with the small pictures paused, "Up to Low" stopped the main one for 21 s of 100.

**The cause.** `Thrift` took a picture that had all it asked for as proof of room, and kept bringing the small ones back.

**The fix.** A base layer that is held there by a limit proves nothing, so a link that was seen to be thin, or has failed one trial, is tried only every 160 s. At first it was never tried. An independent test then found that two stalls of the main camera paused tiles for good, on an unlimited link.

**The test.** "a limit on the quality is no sign of room", in `web/test/thrift.test.js`.

**The cost.** Under "Up to Low", a thin link still has a trial every 160 s, which stops the main picture for some seconds.
