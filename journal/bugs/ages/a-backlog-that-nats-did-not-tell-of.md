# A backlog that NATS did not tell of

**How it showed.** With NATS down, a WHIP encoder that was 3 s behind passed for fresh as soon as it came to another relay.

Found by review.

**The cause.** [Its arrears](../cameras/bug-16-a-backlog-that-was-forgotten.md#a-whip-encoder-whose-timestamps-carry-on) went only by NATS. And word of them counted only if it came before the new session's first frame, and only if the relay had no older word.

**The fix** (`server/audit.go`). A relay asks every peer over HTTP when a stock encoder calls. It also asks those that it does not hear every second, since the encoder's relay may be dead by then.
Word that the video has outrun is charged as of the first frame, for up to a minute, whichever way it came. Accounts are numbered, and one that is paid is kept, so that relays which ask each other bring no debt back.

**The cost.** A request to each peer for each stock encoder's offer, and one a second to each peer that is not heard. The answer to that offer waits up to 500 ms for such a peer, as when it is paused or cut off.

**The tests.** `TestAStockEncodersBacklogFollowsItWithoutNATS` on real sockets, `TestARelayThatTheBusHasNotToldOfABacklogLearnsOfItFromAPeer` and `TestRelaysThatAskEachOtherKeepNoDebtAlive`.

**What is left.** A relay that nothing has told gets just what a healthy encoder with a new clock sends, so any rule shows both or neither (`TestAStockEncoderIsLateThoughNoRelayRemembersIt`).
That is so if no relay that knows can be reached, until an answer comes that takes over 500 ms, and if NATS is down and a relay dies within a second or two of the backlog's start.
