# An upload was given up while it was on its way

**Found by** an independent test of the operator's tools. Through a proxy on 1 Mbps, a piece of 3.5 MB was sent again every 15 s and never arrived. With no proxy, `recording upload` failed over 200 kbps with a queue of 3 s.

**Cause.** The 15 s for an answer ran from the last write. The proxy, or our own socket, still held more than that of the piece.

**Fix** (`archive/awaiting.go`). Nothing shows a body's progress beyond a proxy. So each time that one is given up, the next has twice as long, up to its time at 32 kbps, or 8 minutes. An upload that succeeds brings that down to twice what it took. Requests with no body keep their 15 s.
To allow for 32 kbps from the start would have left one lost answer holding up a large piece for an hour.

**Test.** `TestAnUploadIsWaitedForWhileItMayBeOnItsWay`. Both cases now pass on the real programs.

**A test of the fix** found that one piece which was never answered now held up the rest for hours, since it was that piece which was tried again. An agent now puts it off at once: `TestAPieceThatIsNeverAnsweredGivesTheNextItsTurn`.

**Cost.** On such a link a process's first few pieces are sent twice. `recording upload` gives up a piece that is never answered after 16 minutes, and not 15 s.
