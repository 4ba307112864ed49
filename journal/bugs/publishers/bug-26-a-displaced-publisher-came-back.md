# Bug 26: a publisher that had been taken over came back

Found by the check on real processes.

**How it showed.** Two cameras published under one name. After a drain or a failover, viewers were shown the earlier one again, with no sign of it.
On different relays both stayed, and each had some of the viewers.

**Cause.** "Later" meant "attached last on this relay", and between relays the higher epoch, which only counts one publisher's moves.
The earlier was never told.

**Fix** (`relay/rivals.go`, `relay/inquiry.go`; [the protocol](../../../docs/reference/protocol.md#one-name)). Each offer says which run of a publisher it is from, and how long ago that
began, so no two clocks are compared. Of those that have sent video in the last 1.5 s, a relay uses only the one that began last. It tells the others, who repeat that
to their next relay, which then waits for the later one. Relays compare publishers over pulls, so NATS is not needed.

**Cost.** Two query parameters, one kind of message, and three optional fields. With one publisher for each name no datagram changes, and the pinned
reports are the same. A displaced publisher still uses its uplink. When the later goes, viewers wait 1.5 s and a restart's gap for the earlier, even
if it said goodbye, since a failover closes sessions too. A camera that begins while NATS is silent costs up to five refused offers twice a second, and in the end every 30 s.

**Tests.** `TestTheLaterPublisherKeepsTheNameUntilItHasGone` (`lab/sim`) tells random stories of two or three publishers, with kills, drains, pauses, cuts, outages of
NATS and clocks that disagree. It runs 16; 700 passed with `-rivals 700`. `TestTheLaterOfTwoPublishersHasTheNameWhileItSends` (`internal/relay`) has stock publishers,
and `TestAPublisherThatWasTakenOverDoesNotComeBack` (`internal/server`) real sockets. `TestOfPublishersThatBeginTogetherOneKeepsTheName` (`lab/sim`) passed 300 stories.
On real processes, through two rolling upgrades and a loss of NATS, no viewer saw the earlier publisher in 24 cases, and it was back 2.05 s after the later was killed.
With two relays cut apart and NATS dead, all four viewers moved to the later publisher, after a gap of 0.5 to 0.9 s.

**Relays that cannot reach each other** (`relay/hearsay.go`, `publisher/rival.go`). They compared publishers only over pulls. Word now also goes by NATS, and by a publisher that stands by
on the far side or on a third relay. The earlier is then barred, and its viewers move to the later if they can. In 300 stories of two to six relays, one cut off for 50 s, with NATS and without,
no viewer saw the earlier from 3 s after the later began. In 2 of 60 others, where the later had first to find a relay, its picture came 3.1 s after it began. When a cut heals without NATS, inquiries that had slowed to one in 30 s begin afresh.
`TestRelaysThatCannotReachEachOtherShowOnePublisher`, `TestOnePublisherHasTheNameThroughACutAndAfterIt`, `TestRelaysThatShareOnlyTheBusShowOnePublisher`,
`TestARivalIsLookedForAsSoonAsACutHealsWithoutTheBus`. It costs a few small messages five times a second, only while a name has two publishers.

**A stock encoder that reconnects** (`relay/comeback.go`). Relays remember a displaced one for a minute, and tell each other over NATS. The later publisher carries
that too (`relay/keepsake.go`), for a relay that has restarted or hears no NATS. A new session takes its age if its RTP clock goes on, or
if it has the same address and terms and the old session was lost with its relay. One that was stopped or switched off, and started again, is new; so is another behind the same address.
`TestADisplacedStockEncoderThatReconnectsStaysDisplaced`, `TestWhichStockEncodersAreTakenForOneThatWasDisplaced`, `TestARestartedRelayLearnsOfADisplacedEncoderFromTheLaterPublisher`,
and on real sockets `TestAStockEncoderThatWasTakenOverDoesNotComeBackWhenALoneRelayRestarts`. The cost: in the minute after its relay went, a restart or a twin at
its address is taken for it, and so is any encoder that stamps frames by the same wall clock.

**What no system could fix.**
- *An encoder that redials by itself, with a new clock.* In one world its uplink fails for ten seconds, and it dials again. In the other it is switched off and on. The relay sees the same
  silence, address, token, offer and random clock. The first must stay displaced, and the second must have the name. We take it for new.
  `TestADisplacedStockEncoderThatRedialsWithANewClockStaysDisplaced` is expected to fail.
- *A cut that nothing crosses, not even a client.* Relay A has the earlier publisher and a viewer. In one world all other relays have died. In the other they are cut off, and a later publisher has begun among them.
  A and its clients get the same packets in both. In the first, `failover` and `base_flows` require A to show its camera, so it does in the second. Relay B cannot tell that cut from A's death,
  and must show the later for the same reason. A quorum would darken a healthy camera whenever most relays, or one of two, are down. `TestRelaysWithNothingBetweenThemShowOnePublisher` is expected to fail.
- *A relay that restarts with no NATS and no file.* Two stock encoders dial it, the later first. Two that had never run before, started in that order, would send the same, and then the second must
  have the name. `TestALoneRelayThatRestartsKeepsTheOrderOfTwoStockEncoders` is such a relay, and is expected to fail. One that can keep a file now does: see below.
- *Twins that lose their relay together, and have new clocks.* They have one address and the same terms, and all else that a relay sees is drawn anew. So the world in which the earlier is back first
  is the one in which the later is, and the two need opposite answers. `TestTwinEncodersThatLoseTheirRelayTogetherKeepTheirOrder` is expected to fail. Twins with tokens of their own are now told apart: see the end.
- *A twin with the same token, behind a cut that nothing crosses.* In one world the encoder has moved here because its relay was lost, and must keep its age. In the other it sends on, and this is its twin.
  Address, terms, token and clock are the same in both, and nothing comes from the other relay. `TestATwinThatBeginsBehindATotalCutIsNew` is expected to fail.

**What is left to try.** Neither is impossible. The first has had [one attempt](../../decisions/cluster/viewers-as-the-messengers-of-a-split.md).
- A split that only viewers cross, as between two stock encoders, is treated as one that nothing crosses (`TestASplitThatOnlyViewersCrossShowsOnePublisher`, expected to fail). So is one in which the publisher
  is sent only to relays where the other has no session. Viewers could carry word too, and a standby's relay could pass it on.
  Nothing on the earlier's side knows of the later, so some viewer of every camera would have to keep a third session, to relays that seem dead, for as long as they do.
  It would have to dial them every 2 s, and the word would have to be signed, or any viewer could bar a camera.
- Without NATS, in a cluster of more than five, a rival outside the first four relays of the camera's order is found only as the search comes round to it.

**What an attempt to break it found.**
- An earlier publisher that was away for over a minute, and came back while NATS was down, was never compared with the later: it had a new session, so its relay did not know
  that it had been away. A start on a session that is new, or has just been silent, now counts as a return. `TestAPublisherThatWasAwayForTheTakeoverIsFoundOutWithoutTheBus` fails without that.
- A publisher's age left out its machine's sleep, so it could wake as the later. The sleep is now added (`client/asleep.go`), by a clock that runs on: Linux, macOS and Windows
  each have one, and elsewhere the wall clock's leaps of under 30 days stand in. `TestAPublisherIsNoYoungerForHavingSlept` and `TestASleepIsMeasuredOnEverySystem` use made-up clocks.
  No real suspend was tried, and the code for macOS and Windows was only compiled.
- A slow camera took over 3 s to have its name back, for three reasons. The later had gone only after three frames' time; now it is 1.5 s from when it was last heard, and it may still skip one frame.
  The earlier was let in only at its next frame, and asked for a keyframe after that; now both happen at once. And a viewer learnt that the new clock was ahead of the old only from a frame, which it
  had to drop; now a Pong over a second ahead tells it. Of 150 stories at one frame a second the slowest takes 2.77 s, and at two 2.70 s. A camera slower than that adds its frame time.
  `TestASlowCameraHasItsNameBackWithinThreeSeconds`, `TestASlowCameraHasItsNameBackInTimeOnAnySeed`, `TestAPongFromAClockThatIsFarAheadReplacesTheBound`.

**What a second attempt found.** Each test fails without its fix.
- An encoder was judged by its first packet. If that was sound it was taken for new, on 20 seeds of 20; if padding, it and the later yielded to each other, and it won on 10. Sound also kept the name for
  one whose picture had stopped. Only video counts now. `TestADisplacedEncoderIsKnownAgainWhateverItSendsFirst`, `TestAnEncoderWhoseVideoHasStoppedDoesNotKeepTheName`.
- One that was away when the later began had never been displaced, so it was not remembered, and took the name though its clock went on. Any that goes is now remembered by its clock.
  `TestAnEncoderThatWasAwayForTheTakeoverIsKnownAgain`; `TestAnEncoderThatRedialsAtOnceIsShownAtOnce` guards the other side. The cost: one that stamps by the time of day must be off for a minute to be new.
- A new encoder at another address, on the same wall clock as a displaced one that was still sending, was taken for it and never shown. `TestAnotherEncoderOnTheClockOfOneThatStillSendsIsNew`.
- A 4 s stall of NATS just after a takeover, between relays that could not pull, swapped the two for good: word that has waited makes a beginning seem later. A beginning must now stand for two words,
  which costs 200 ms. `TestWordThatWasHeldUpSwapsNoPublishers`.

**What real processes then showed.**
- *A restarted relay gave the name to whichever of two stock encoders was back last.* The others remembered, but only a relay with the live session spoke. It now asks them at each stock offer
  (`relay/reminder.go`), and judges its sessions again if the answer is late. `TestARestartedRelayIsRemindedOfTheOrderOfTwoStockEncoders`.
- *An encoder that gave up a paused relay, and redialled with a new clock, was taken for one that had left by choice.* The relay knows of its own pause, and a session that does not outlive it counts as dropped.
  `TestAnEncoderThatGivesUpAPausedRelayStaysDisplaced`.
- *With the relays split two and two, each publisher stood by on its own side,* and viewers saw the earlier for the whole cut. A publisher that may have a rival is now sent to the relays that
  are out of reach, and so are the viewers of one that is barred (`relay/split.go`). `TestAPublisherThatBeginsBeyondASplitHasTheName` passed 60 stories of four or five relays, with NATS and without.
  `TestASplitDoesNotGiveTheEarlierPublisherItsNameBack` guards two that were already sending, and passed before too.
- *After a total split had healed, the earlier was shown for 3.1 s more.* Each side heard NATS from its own relays, so neither inquired until NATS crossed again. A neighbour's first answer now starts an inquiry.
  `TestTheLaterIsLookedForAsSoonAsASplitHeals`.

Run again on real processes, no viewer saw the earlier through drains, kills and a pause of three relays, or through a two-and-two split that clients could cross. After a total split of 4 s
the later's picture was up 1.7 s past the healing.

Two more had been known, and had no test.
- An encoder that had the name, and whose relay died before the takeover, was not remembered. Every stock encoder is now told of every 10 s. `TestAnEncoderWhoseRelayDiedBeforeTheTakeoverIsKnownAgain`;
  `TestATwinOfAnEncoderThatHasTheNameAndStillSendsIsNew` guards the other side.
- Where NATS delayed all word by more than lay between two beginnings, each publisher yielded to the other. Relays now compare how much later each seems. `TestWordThatIsEvenlyDelayedSwapsNoPublishers`
  has delays of up to 2 s. If word goes only one way, a rival that is under 5 s later is believed 5 s late.

**What an attempt to break those found.**
- *The search for a rival froze a lone, healthy camera.* With any relay down, a new publisher went on dialling healthy relays for the whole 3 s. With 100 kbit/s of video on a 150 kbit/s uplink, and one of
  12 relays down, its viewers' longest gap was 1.8 s in the median of 20 seeds and 3.8 s at worst, against 0.14 and 1.2 s without the search. It now ends at the first line to a relay other than the Route's first
  (`publisher/scout.go`): 0.6 and 1.3 s. The rest is the cost of dialling at once; at 175 kbit/s no gap was over 0.15 s even before. `TestAPublisherThatFindsNobodyBeyondDialsNoMoreThanAStandby` fails without it.
- *A twin whose video began 3 s or more after its offer was taken for the encoder that had the name, and stayed barred.* The two need one address, make and wall clock. Word that the first still sent
  had ended 2 s after the last question. The question is now repeated each second until the first video, for a minute at most. `TestATwinThatIsSlowToSendIsNew` fails without that.

**Three that had been left open.** Found by the review above, and by a run of more seeds.
- *In the minute after NATS failed, a twin was still taken for the encoder that had the name.* Its relay now pulls from that one's, and if the old session has sent 600 ms past the new one's first video,
  the twin is new after all (`relay/twins.go`). Any later pull does as well. Until then, word of the old session is ignored: it would bar an encoder that had only moved, for over a second.
  `TestATwinThatBeginsWithoutTheBusIsFoundOutOverAPull` (24 seeds) and `TestATwinIsFoundOutOnceACutHeals` fail without the first, and `TestAnEncoderThatMovesDoesNotYieldToItsOldSession` without the second.
  `TestATwinThatBeginsJustAfterTheBusHasFailedIsNew` had let no pull through, which is a cut that nothing crosses; now it does, and the old case is `TestATwinThatBeginsBehindATotalCutIsNew`, which is expected to fail. None of these has real sockets.
  The cost: for 5 s after an encoder is known again, its relay dials the old one up to twice a second.
- *A later publisher that knew only a relay that was cut off took 3.04 to 3.12 s to be shown.* Its clock was behind the earlier's, and for 800 ms after a frame the viewer refused any with a lower timestamp.
  That wasted two more keyframes, and the camera's ration with them. A frame that is over 4 s lower, and surely captured after the last was taken, is now of another clock (`playout/gate.go`).
  `TestAPublisherThatBeginsOnACutOffRelayIsShownInTime` fails without that, and `TestOnePublisherHasTheNameThroughACutAndAfterIt` now passes 150 stories. It costs nothing.
- *A lone relay that restarted forgot the order of two stock encoders.* While a name has a displaced one, the relay now writes what it remembers each second to a file in the user's cache directory, and the next
  process reads it if it is under a minute old (`relay/memento.go`, `server/mementos.go`). `TestAMementoKeepsTheOrderOfTwoStockEncoders` has 32 cases; `TestALoneRelayKeepsTheOrderOfTwoStockEncodersInItsCache`
  has real sockets, and fails if the second relay has no file. The cost: a relay now writes a file. A takeover in its last second is lost, and our container has nowhere to write. The systemd unit's two new lines were not run.

**Found by a tester of that fix,** the file.
- *A restarted relay trusted its file over its peers.* A displaced encoder moved to another relay and was stopped there. Started again on the first, it was taken for the old one by its looks, and stayed barred.
  A record that was known had never been replaced by an answer. Now it is, if the answer is later both by its arrival and by the encoder's own age, which a slow Bus cannot raise. The relay also asks about
  the file's names as soon as it hears the Bus, since an encoder's video may overtake the answer to its offer. `TestAPeersNewerWordOutweighsAMemento` (20 seeds) and `TestTheAnswerToAMementosQuestionNeedsNoSession` fail without that.
  Open: one that is started before the relay has heard the Bus is still mistaken, as it must be on a lone relay (`TestAnEncoderThatIsStartedBeforeItsRelayHearsTheBusIsNew`, expected to fail). Undoing that later was not tried.
- *A cache directory that hung kept a relay from starting, or from exiting.* It now waits a second at most for either. `TestACacheThatIsOfNoUseHarmsNothing` has a read and a write that hang, which fail
  without that, a full disk, and a directory that cannot be made. The cost: a file that takes over a second to read is not used.
  systemd starts no unit whose `CacheDirectory` it cannot make, so the unit's is now under `/run`, and does not outlive a reboot. That was checked only with `systemd-analyze verify`.
- *The file was written for as long as a once displaced encoder went on.* It now goes a minute after the other has. `TestAnEncoderWhoseRivalHasLongGoneLeavesNoMemento` fails without that.

**Twins with tokens of their own.** Found by review. An encoder's record now has digests of its token and of the name in it. One in another name is another encoder. A token alone may have been renewed,
so it only decides between two records that a session could match. `TestTwinsWithTokensOfTheirOwnKeepTheirOrder`, `TestATwinInAnothersNameIsNewBehindATotalCut` and, on real sockets, `TestTwinEncodersAreToldApartByTheirTokens` fail without that.
`TestADisplacedEncoderThatRenewsItsTokenStaysDisplaced` guards the other side. The cost: a displaced encoder that comes back with a token in another name takes the camera's name. A Keepsake that would not fit leaves the digests out.

## Over 2 s for the earlier to be shown (open)

Found by the check on real processes, where a picture took 2.05 to 2.2 s after a publisher was replaced or restarted.

In simulation, a publisher that starts is shown within 0.9 s on near links and 1.4 s at a round trip of 100 ms, whether the one before it has just gone, went long ago or is still sending. That was 12 seeds each of 52 cases.
Only one case has the check's figures: the later goes, and the earlier is shown again. That is the wait of 1.5 s, and then a pull and a keyframe: up to 1.8 s on near links, 2.0 s at a round trip of 200 ms and 2.2 s at 240. That the check met this case is a guess.

**Not fixed.** The wait must outlast the later one's failover, which takes up to 1.3 s, or viewers would be shown the wrong camera in each. `TestAFarViewerWaitsNoMoreThanTwoSecondsForADisplacedPublisher` is expected to fail.
