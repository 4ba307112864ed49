# A pipe was taken for a recording

Found by a tester of the clients.

**How it showed.** A live encoder that wrote to a named pipe was shown 4 to 5 s old as 47 ms, for good.

**The cause.** Whatever had a name on disk was a recording. ffmpeg probed 5 s of it, and those were then paced out from the first, so the agent made a backlog that it could not see.

**The fix.** A pipe or a socket is read as a URL is (`file.go`). `/dev/stdin` and `/dev/fd/N`, which were taken for capture cards, are too.
Two siblings were paced in the same way. A file that grows is now left until it has not for 15 s, and a playlist on disk that has not ended is refused.

**The cost.** A recording that is poured into a pipe is no longer paced for its writer. Two frames count for the decoder, as for MPEG-TS, which overstates FLV's age by that much.
A file that grows less often than once a second is played until it first does, since until then it is a recording like any other. `TestAFileThatGrowsSeldomIsNotPlayedMeanwhile` is expected to fail.

**The tests.** `TestAPipeIsALiveSource`, `TestStandardInputAndSocketsAreReadAsPipes`, `TestAFileThatIsStillWrittenIsNotPlayedAsARecording` and `TestALivePlaylistIsRefused` fail without the fix.

## Two holes in that fix

Found by a tester of the camera's sources.

**A live stream's master playlist was still played,** 7 s old as 48 ms. It has no segments of its own, and never grows. The lists that it names are now read too, as are those in an `ffconcat` list.
`TestAListThatNamesALivePlaylistIsRefused` fails without that. A DASH manifest, and a list that names a pipe or a growing file, were not tried, and are not looked into.

**Standard input in FLV, NUT or Matroska was dark for good after 3 s of silence.** The decoder was started again, and the next had missed the header. Once it has given a picture, such a decoder is now never given up for a silence.
All three came back after the tester's pause of 4 s, and `TestStandardInputIsGivenUpForASilenceOnlyIfItCanBeJoinedAgain` fails without the fix.
The cost: one that hangs is not replaced, which would not have helped. The container is told by its time base, so one with a header and 90,000 ticks a second is still given up.

## Standard input in fragmented MP4 stayed dark

Found by a tester of the camera's sources.

A copy from MPEG-TS or RTSP keeps their 90,000 ticks a second, so `packets.go` takes it for MPEG-TS. After a silence of 4 s its decoder was given up, and the next had no header: no frame came again. NUT that is copied so is given up too, but came back.

Such a container is now also told by its parameter sets, which are a record and have no start codes. The tester's case came back after its 4 s, with 390 frames.
`TestStandardInputInFragmentedMP4IsNotGivenUpForASilence` fails without that. It costs nothing more.

## A file that was replaced went dark

Found by a tester of the camera's sources. A file that another replaced by `mv` was taken for one that grows, and left for 15 s.
Now the new one is opened at once, if the old had not been written for 15 s, and no oftener than that: a snapshot that is replaced again and again is live.
The picture stops for as long as any start takes. `TestAFinishedFileThatIsReplacedIsNotWaitedFor` fails without it.

The same tester found that VP9 was still dark, since it has no parameter sets. A codec that MPEG-TS cannot carry is now taken to have a header. `TestNorIsVP9WhichHasNoParameterSets` fails without that.
