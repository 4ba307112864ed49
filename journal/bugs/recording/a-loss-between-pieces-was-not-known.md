# A loss between two pieces was "not known"

**Found by:** an independent test of the clients.

**How it showed.** A UDP sender dropped out for 5 s, and went on at a keyframe that began a piece. The list had the hole, but a clip of it got 503, and the page stuck in it.

**Cause.** Every `loss` was taken to have frames. One that is a piece's gap has none.

**Fix.** The list calls that one `empty`. A clip of it gets 404, and the page crosses it. That holds for what is already stored, and changes no clip's bytes.

**Tests.** `TestALossBetweenTwoPiecesIsKnownToHaveNoFrames`, and `recordings.test.js`.

**Cost.** None.
