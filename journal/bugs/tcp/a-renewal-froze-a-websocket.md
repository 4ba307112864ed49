# A lossy WebSocket froze when a token that had been renewed expired

Found by an independent test of the core.

**How it showed.** At 1% loss, 53 of 90 old tokens' ends made a hole of 0.2 to 1.9 s.

**The cause.** A subflow ends with the token that opened it, so all were reset at once, with video in them.

**The fix.** After a renewal the Go client and the page replace them, one at a time. On real processes the Go client then had a hole at 0 of 30. To let a renewal extend them was rejected: it proves nothing of who has a subflow.

**The test.** "after a renewal each is replaced, one at a time", in `web/test/subflows.test.js`. The Go client's part has no test in the repository yet.

**The cost.** Up to seven new connections for each session, at each renewal.
