# One relay's pause undid a removal everywhere

**Found by** an independent test of `e0295162`, on real processes.

**How it showed.** One relay was paused while another was removed, by an operator or by `--remove-on-stop`. Within 5 s of its waking, every relay had the removed one as a member again. Lists stayed incomplete, and missing cameras got 503 for good.

**The cause.** Of two records of a relay's standing, the later holds. The woken relay read old beats from its socket, and dated them by their arrival, which was after the removal. A request for the members that had waited did the same.

**The fix.** `cluster/backlog.go` dates a standing no later than its proof can have been sent. For one beat after a relay's own pause, that is the pause's start. For one beat after a peer's silence, the peer keeps the date that it had. A relay that is really back goes on beating, and then has a later date than its removal.

Naming each process in its beats, and removing that name, would be exact. But it changes the beats and the members' file, and older relays would not take part.

**The test.** `TestWordThatWaitedInASocketUndoesNoRemoval`, with five ways for old word to arrive.

**The cost.** A removed relay that comes back, and falls silent again within two beats, still counts as removed.
