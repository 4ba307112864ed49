# A viewer behind a cut stayed dark beside lent seats

Found by an independent test of the core.

**How it showed.** A token with no `sessions` filled one of two relays. Another token's viewer was cut off from the other, and was dark for all of 12 s.

**Cause.** A viewer that can be sent to a free seat is given [no lent one](../access/bug-one-token-filled-a-relay.md). The relay that she could not reach went on saying that it had room.

**Fix.** A relay remembers whom it has sent on, by token, camera and the name that a player gives all its sessions. One that still asks a second later has not got there, and has the lent seat. To have the offer name the relay that its client has lost would have needed new clients, and would not help a join.

**Tests.** `TestAViewerThatCannotReachAFreeSeatIsGivenALentOne`, `TestViewersThatShareATokenAreEachSentToTheFreeSeat`.

**Cost.** The borrower's viewer fails over to the free seat. Clients that share a token and a camera, and give no such name, pass for one.
