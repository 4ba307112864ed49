# Every relay swept its peers for a late relay's cameras

Found in the records of [60,000 viewers on 159 real relays](../../decisions/speed/sixty-thousand-viewers.md).

**How it showed.** A few relays and machines of clients fell behind. Within 20 s a relay answered 404 up to 600 times a second, and had 600 to 1,000 sessions in handshake and five times as many idle pulls. Relays on quiet hosts were then as dark as any.

**The cause.** A relay that lacked a camera for a second made five offers for it, five times a second at first, though the bus was heard. Nothing bounded that over all cameras, unless the relay that swept was itself crowded, so the quiet relays swamped the late ones.
A relay of another region takes any pull, and a search kept each that it had opened.

**The fix.** While the bus is heard, such offers are [rationed for the whole cluster](../../decisions/cluster/what-one-late-relay-costs.md). A search that has twelve pulls asks no further relays.

**The tests.** `TestAClusterThatIsHeardMakesFewGuessesHoweverManyCamerasAreMissing`, `TestOneOfManyMissingCamerasIsFoundOnAnUnheardPeerByAskingOnlyThat` and `TestASearchGathersOnlySoManyPulls` fail without it.

**The cost.** With the ration used up, a camera whose claim was lost is found when the claim is repeated. One that has gone to a peer whose beats do not arrive is found by asking that peer, up to 1.6 s later among 159 relays. A move to the camera's standby is found as before.
