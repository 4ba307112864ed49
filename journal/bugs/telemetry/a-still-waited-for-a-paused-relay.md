# A still was lost to a paused relay, once its player had turned to another camera

Found by an independent test of [the fix that keeps such a still](a-still-was-lost-with-its-player.md).

**How it showed.** After 35 s the frame was saved as shown, though two relays and the camera were well.

**The cause.** A download left a silent relay only when its session changed, and it no longer had one.

**The fix.** After 2 s with no bytes it knocks at that relay, and takes the next unless it answers. A fixed wait for each relay was rejected: a large still takes seconds to make, and each new request begins again.

**The test.** "a paused relay is left for the next", in `web/test/download.test.js`.

**What is left.** A relay that answers, but is cut off from the camera's, takes 30 s to say so.
