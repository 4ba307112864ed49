# A token fetched stills from 3 s before it was made

**Found by** reading the changelog against the rule that a token's span bounds its stills.

**The cause.** A still was allowed of any frame that the holder could have watched. Once delayed pictures were offered by default, that was taken to reach back by `--max-delay`, for every token and every camera. A healthy camera shows a new viewer no such frame.

**The fix.** The bound is 400 ms again. A request that names a session may also reach back to the first frame which that session was sent. To go by the delay that the session had asked for would have left the same 3 s open to anybody who asks for one.

**The cost.** In a token's first seconds, a delayed viewer gets no still of a frame from before the token if it has since changed relay, or if it is at an edge whose own token is as new.

**The tests.** `TestAllowingADelayedPictureOpensNoStillFromBeforeAToken` and `TestADelayedSessionHasStillsOfItsOwnFramesFromBeforeItsToken`.
