# The tests that changed after e0295162, and who checked them

Each was checked by a model that had not made the change, in an independent test of the fixes or in a separate review. It judged by reading, unless a row says otherwise. No seed changed. No test of an earlier release was deleted, and the one allowance that was added is in the second table.

| Test | The change, and why | Checked by | Verdict |
|---|---|---|---|
| `TestAnUnprovedPictureThatTakesOverWhileThePageIsBusyIsNotLive` | It took the first publisher's NEAR LIVE for the takeover, and now waits for STREAMING | The test of the pages' fixes, with two planted faults | As strict |
| `TestAPilotIsShownTheFrameThatWasPointedAt…` | It presses Enter, since a click no longer sends | The tests of the store's and the pages' fixes | As strict |
| `TestTelemetryOfAnyLengthComesWithItsFrame` | Stale values are no longer sent to a new viewer | The same two | Weaker at first, and mended |
| cloud-init's `fillIn` | It also fills in a whole line of `SHA256SUMS` | The same two | Lost a case at first; now stricter |
| `TestWithoutNATSACameraIsNotDroppedAsSoonAsItsRelayIsSilent` | It relied on a lone relay's not counting its caller, and now keeps the two apart itself | The same two | The same assertions |
| `TestAPersonHasABoundedNumberOfLinksUntilSomeExpire`, `TestWhatTheFirstVersionStoredStillOpens`, `TestTheBarePlaceOfAnUnmountedDiskIsNotTakenForIt`, `TestAClustersAnswersAreAsTheOpenAPIFileSays`, and the helpers of `web` | They follow new signatures and routes | The same two | As strict |
| `TestAStoreIsToldOfARevokedKeysPiecesThoughTheDiskHangs`, `TestAFullDiskStillNotesWhereAPieceThatIsYetToBeReadHasGone` | The recorder's new design | Three tests of the cameras' fixes | Weaker at first; now stricter |
| `TestAPictureThatLacksItsEndIsListedThoughNobodyWatches`, `TestAGatewayWithNoTimeToSpareLeavesEachPictureToItsRecorder`, `TestADrainEndsWithItsLastPilotOrItsTime`, `TestAGatewayTakesOnNoMoreThanItsCoresHold`, `TestOnlyADirectoryThatCannotBeMeantIsRefusedAtTheStart`, `TestADiskThatFstabDoesNotNameIsAwaitedIfAUnitDoesOrItWasRecordedOn`, and the helpers of `archiver` and `hls` | Likewise | The same three | As strict, or stricter |
| `TestHelpersThatComeGoAndFailCostNoWrongPictureOrAgeAndNoLongWait` | The recorder is no longer told when to check | Four tests, and a review | Weaker three times. The review asked that only a flight which a failure has stopped may lack verdicts. That is done, and nobody has read it since |
| `TestAPositionOutlastsARedialOnlyByTheKeyThatPostedIt` | A stale position is no longer sent, so a slow redial failed it | The second test of the cameras' fixes, and a review | Weaker twice. The review asked that the new call have the post itself. That is done, and nobody has read it since |
| `TestABrowsersSmallestStreamIsTheBaseThoughALargerOneBeganStarved`, and its helper `beganThin` | Its keyframes state their sizes, and it must now pass | The review | Stricter |
| The history's tests, `thrift.test.js`, `lab/peak`, and the row of `world-small` that left `known-misses.md` | Additions, moved code, and an allowance of 40 that is now 0 | The review | As strict, or stricter. The row went on one run |
| `lab/sim/ask.go`, and the order of `make test` | They follow the product, and [run in turn](nothing-beside-the-real-clock.md) | The test of the cluster's fixes | As strict |
| `TestANoteThatIsTypedBeforeItsFrameIsReadyIsKept`, which is new | [Its last key is sent as a keyboard sends it](../../bugs/clients/a-test-typed-its-own-shortcut.md) | A second review | As strict |

## After `cb79b052`

| Test | The change, and why | Checked by | Verdict |
|---|---|---|---|
| `TestAReplayKeepsToItsEncodersBufferHoweverOftenItMakesKeyframes` | A new recording's two eased layers failed it, and were allowed 180 frames more. They may now be a second ahead of a rate 2% over their own, which is within the agent's rule | The test of the encoder's changes | **Looser for those two layers,** and the same for all others. Nobody has read the tightening |
| `TestAClockThatIsSetBackBetweenKeyframesDatesTheFramesUntilTheNext`, a marked one | Replaced by `TestNoTimeIsCalledProvedThatAClockGaveBeforeItWasSetBack`. It wanted a take that no clip could decode | The test of the cameras' fixes | **Asks less:** the times are called estimated, and not corrected |
| `TestAShortPauseThatEndsOnAWholeSecondIsNotTakenForRounding` | No longer marked. Its playlist now states fractions | The same | **Narrower,** and the rest of the bug has no test |
| `TestALastPictureWithNoEndMarkIsReadIfItIsWhole`, `TestAnEndWithNoPictureOrByOurOwnStopIsNoLoss` | A picture that is cut off is now a loss | The same | As strict |
| `TestACopyThatLagsJustAfterAJoin…`, `TestARenditionWithOtherNumbers…`, `TestAWholeLastPictureOfMPEG2…`, `TestColoursThatOnlyAPlaylistsMP4…`, `TestDamageThatOnlyADecoderCanFind…`, `TestALastPictureThatAHangUpCutsOff…`, `TestAPlaylistOfAnyContainer…`, `TestAnRTMPSenderThatAsks…`, and the reader of `hls/server_test.go` | No longer marked. The last now runs in virtual time | The same | As strict, or stricter |
| `TestANewRelayDoesNotMakeABareSharePassForTheStore`, `TestASignOutOutlastsThousandsOfLaterOnes`, `TestASignOutEndsBothSignIns…`, `TestAStillOfACameraThatWasLeft…`, `TestAGroupWhoseNameLooksLikeANumber…`, `TestRequestsAtOnceDoNotPassTheLimitOfLinks`, `TestAStoreThatListsByTheTimeOfWritingIsFoundOut`, `TestTheRelaysOwnCountsHaveAViewerWhoMovesOnce`, and the overview's helpers | No longer marked | The test of the fixes to access | As strict, or stricter |
| `TestAnObjectWhoseReadingHangsHidesNoOther`, `TestAFinishedFlightWhoseSegmentsAreRemuxedInPlace…`, `TestALeftoverIsNotReadThoughItIsTheFirstSegment…`, `TestARunFailsIfAConnectionThatMayHaveKeptItsCameraDark…` | Marked, since their fixes were undone. `TestOnlyAnObjectThatAloneNeverComesIsSaidToHang` and `TestASegmentIsKnownByItsPicturesInAnyContainer` went with that code | The test of the last fixes | Their bodies are the same |
| `TestARelayThatNeverCatchesUpStillBeats`, `TestALoopThatSeldomHasControl…`, `TestAfterAnInfluxLayersWait…`, `TestALoopThatIsStuckHoldsUpControl…`, the transport's harness, `restart` of `awaited_test.go`, and both tests of `placement/refuge_test.go` | New arguments and names | The test of the encoder's changes | The same limits |
| `TestInALargeFleetACameraLooksAtAllRelaysSeldom…` | It reads a counter of looks | The same | The same limits, but it trusts the product's own count |
| `TestWhenEachOfManyClientsDialsItsNextStandby`, `TestAKindAlwaysGivesTheSameCases`, `TestARecordingSurvivesItsText`; `BenchmarkSaveWithNoNews` | More cases. The benchmark is replaced | The same | Stricter |
| The simulator's loops | They hold only what shared work names | The same | No kinder than before. Waiting for a stalled loop still costs nothing there |
| `startWorkplace`, and the telemetry ports of `web`'s tests | CI once found a relay's port taken: it had been one of the kernel's choosing, let go before the relay began. They now come from `cameratest.FreeAddress`, below those that the kernel hands out, which now begins above a port that browsers refuse | Nobody | No assertion changed |
