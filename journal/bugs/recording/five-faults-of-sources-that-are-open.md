# Five faults of sources that are still open

**Found by** independent tests, and by reviews of the fixes that they led to. None is fixed. Each has a test that is expected to fail, and a row in [the known issues](../../../docs/known-issues.md).

| How it shows | Cause, and why it is not mended | Test |
|---|---|---|
| A silent camera that serves one client is unrecorded for ten minutes, with no `--source-clients` | A forwarder whose link is out sends the same bytes, and [loses its queue](a-forwarders-queue-was-given-up.md) to a hang-up | `TestAOneClientCameraThatSaysNothingAtAllIsSoonRecordedAgainByDefault` |
| The part of a last picture that a hang-up cuts off is dropped, and not counted | Only a last picture that may be whole is counted. ffmpeg often cuts its own last picture by SRT, so to count this would fail most such runs. `TestALastPictureWithNoEndMarkIsReadIfItIsWhole` pins the silence, and must change with a fix | `TestALastPictureThatAHangUpCutsOffIsCountedAsLost` |
| An RTMP sender that insists on acknowledgements loses its kernel's queue | [An acknowledgement resets its closed socket](rtmp-lost-the-end-of-a-flight.md), and nothing tells us that it has closed. The test models that socket. To acknowledge only once it stops would freeze its picture at every window | `TestAnRTMPSenderThatAsksForAcknowledgementsKeepsItsQueueAsItCloses` |
| An HLS rendition with other numbers that outlasts the best by ten segments or fewer is not read | By its playlist it looks like [one that only lags](hls-stayed-with-a-dead-rendition.md). Its timestamps would tell, but the follower parses no video | `TestARenditionWithOtherNumbersIsReadThoughItOutlastsTheBestOnlyBriefly` |
| A lagging copy of a playlist just after a join passes for a restart | [The two signs of a copy](a-second-flight-by-hls.md) need dates or numbered names | `TestACopyThatLagsJustAfterAJoinIsNoSecondFlightThoughNothingIsDatedOrNumbered` |
