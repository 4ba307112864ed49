# Sixteen stills cut a relay off from its peer

Found by an independent test of the clients.

**How it showed.** While sixteen slow viewers fetched stills of cameras on another relay, a failover from it took 46 s, and a revocation did not reach it.

**The cause.** A relay has sixteen connections to each peer, and a still holds one for up to three minutes.

**The fix.** Whatever goes by `Dialer.Transfer` has a pool of its own. The limits on stills bound it.

**The test.** `TestTransfersTakeNoneOfTheConnectionsToAPeer`.
