# A hop went by a stale list of relays

Found by a tester of the clients.

**How it showed.** One relay of three came back, and within 5 s the other two were paused. The page played on from the first, but a hop was dark for 11 to 12 s.

**Cause.** A new player was given only the relays that the last list had named for its camera.

**Fix.** It is also told of those that the last moving picture used, which it tries last.

**Test.** `TestAHopCanUseTheRelayThatThePageIsPlayingFrom`, in Chromium.

**Cost,** by reading and not measured. A hop may dial a few more relays, last.
