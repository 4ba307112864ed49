# Whose backlog outlives a restart

**Found by** earlier tests of [a stall](../cameras/our-own-stall-outlived-a-sender.md) and of [a replaced sender](../cameras/a-sender-that-is-replaced.md). On the real programs, a `udp://` sender that was restarted while our decoder was starved stayed dark. A queue of 500 ms that formed while the agent was stopped was given as 53 ms.

**Cause.** A backlog is kept across a jump of the timestamps, and was measured after the decoder. So all of it was kept, or after a stall none.

**Fix** (`camera/stays.go`). A picture's backlog less its stay on this machine is the link's, and only that is kept. For UDP on Linux the stay runs from the kernel's stamp. The first case is now live, and the second withheld at 511 ms.
A recorded port, which stays open, starts afresh after 3 s of silence as an unrecorded one does.

**Tests.** `TestOnlyTheLinksPartOfABacklogOutlivesARestart` and `TestALateUDPSenderStartsAfreshAfterASilenceThoughItIsRecorded`.

**Cost.** Up to sixteen pictures are withheld after such a jump, if the link had a backlog.

**What is left.** A sender that was late by itself, and is restarted within 3 s, sends what one behind a forwarder's queue does.
