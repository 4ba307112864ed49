# An unwatched gateway lists a cut-off picture as sound

**Found by:** an independent test of recording.

**How it showed.** One RTMP picture lacked half of its slice. It and the 19 built on it lay in no hole. An agent lists the same bytes as a loss.

**Cause.** A picture is read to its end only beside a decoder. Numbers, timestamps and the link's own losses are always checked.

**Fix.** Reading every recorded picture was measured (`BenchmarkAPictureOf1080pAt8Mbps`): 7.4 ms each with CABAC or H.265, which is 0.22 of a core for a pilot who now takes 0.015. A gateway would hold a fifteenth as many, and would refuse the rest, whose flights would then not be recorded at all. No cheaper sign of a cut exists in CABAC, and a relay that cut a clip would pay the same for each request. So a gateway reads them within a tenth of its `--cores`, which is half of what it plans not to use. That is about 3 Mbps of video for each core. Beyond it, an empty file in `unread/` names the piece, which is read when the allowance has room, by this run or a later one. A finished piece never changes, so damage that is found then goes in the name of a copy with one more checkpoint. Readers already take the larger of two twins.

Until then its span is `unchecked` in a list, by that file or by a mark in the bucket, and the page does not say that its clip has no hole. A flaw in its name was weighed, but a relay of the last version would take that for a hole with no frames, and each piece would need a twin.

**Tests.** `TestAPictureThatIsYetToBeReadIsNotListedAsSound`, `TestAGatewayChecksWhatAnEarlierRunHadNoTimeFor`, `TestAPictureThatLacksItsEndIsListedThoughNobodyWatches`, `TestAGatewayWithNoTimeToSpareLeavesEachPictureToItsRecorder`, `TestAPictureThatThereWasNoTimeToReadIsListedLater`.

**Cost.** Up to a tenth of a recording gateway's cores. Two more requests of the store for each such piece. One that is deleted from the disk before its turn stays unchecked.
