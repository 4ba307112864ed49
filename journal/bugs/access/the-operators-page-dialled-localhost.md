# The operator's page took its token to localhost

Found by a tester.

**How it showed.** A lone relay with no `--url` was restarted while `/cluster` was open on another machine. A web server at that machine's `localhost:8080` got the operator's token. If a relay was there, the page showed its figures for good.

**The cause.** The page learnt where else to ask from its table. That has the name that a relay gives itself, and addresses that have passed to strangers.

**The fix.** It learns from `/api/relays`, which leaves out both. In the tester's two cases the token then went nowhere, and the figures stayed right.

**The test.** `TestTheOperatorsPageDoesNotDialALoneRelaysOwnName`, in Chromium.

**The cost.** One more small request every 2 s for each open page.

**A tester of the fix** found the same behind a proxy that puts `localhost` in `Host`. A page that is not itself on a loopback address now learns of no relay on one (`web/test/list.test.js`).

**Another** found that the inspector's page still gave that address to its players, which took the token there and got no session. The list of cameras is now sifted in the same way, and a camera with no relay left is asked for at the page's own address (the same file of tests).
The plain player also learnt that address from `/api/relays`, and offered there when the relay restarted. It no longer does (`web/test/plain.test.js`).
Any other name that a proxy puts in `Host`, such as `backend`, cannot be told from a true one. A relay behind such a proxy needs `--url`.

**Another tester** found that a cluster on one machine, named by loopback and opened by that machine's name, then no longer failed over. Several loopback relays on different ports are now taken at their word, if the page came by one of those ports (`web/test/list.test.js`). Without that condition, such a cluster behind a proxy sent the token to localhost again.
The cost is that it still does so if it is opened from another machine by a relay's own port. Give each relay a `--url` that its viewers can reach.
