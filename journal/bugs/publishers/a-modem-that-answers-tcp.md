# A dead modem that accepted connections kept a client dark

Found by an independent test of the clients.

**How it showed.** One of two modems passed nothing, but accepted TCP itself. A new viewer had a picture for 0 of 32 s, and a running one could not renew its token.

**The cause.** The first SYN-ACK won each race, and the modem's own is always first.

**The fix.** Only a relay's answer speaks for a modem (`modem/record.go`). One that is answered by UDP starts 300 ms ahead of one that is not. One that won a race, and has brought no relay's answer a second later, waits 1 s. If that is so of all, they take turns.

At first only an offer's answer counted. An independent test then found all of a lossy WebSocket's video on a metered path, at 9 of 21 looks: a subflow's dial won a race, was never counted as answered, and put the free modem in doubt for good. Every answer of a relay now counts, and beside metered modems a doubt lapses after 10 s.

**The tests.** `TestAModemThatOnlyAcceptsConnectionsDoesNotKeepWinning` and `TestAnyAnswerOfARelaySpeaksForItsModem`.

**The cost.** A new client still spends its first offer on the dead modem. With one modem dead and a paused relay, the next dial can wait 1 s, unless another relay is being heard.
