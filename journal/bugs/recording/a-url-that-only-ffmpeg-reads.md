# A URL such as `ftp://` lost frames with its decoder, and at a stop

**Found by** the developers, as what [the spool](a-pipes-dead-decoder.md) left.

**How it showed.** A server that sends its stream once had 148 frames recorded, and none after its decoder was killed. At a stop in a silence, the last one or two pictures were missing, with exit status 0.

**Cause.** The decoding ffmpeg held the connection. It gives up its last pictures only when its input ends, which no signal brings about.

**Fix.** An ffmpeg that decodes no video holds the connection, as for RIST, and the spool has its bytes (`camera/receiver.go`). Its reads time out half a second before we would have ended it, and a stop in a silence waits for that. The same run now has all 317 frames through two kills.
MP4 that needs a seek, and a playlist, give no picture that way, and are then opened as before.

The URL must stay out of ffmpeg's arguments, which left few ways to ask for its plain bytes:

| Way | Outcome |
|---|---|
| `concatf:` around `subfile:` and `async:` | The bytes come, but only 32 KiB at a time |
| `hls+pipe:0` | Exact, but it rewrites the path, and ffmpeg 9 no longer has it |
| `-/i pipe:0` | ffmpeg 9 refuses it |
| `movie`, with rows of 188 bytes | Not tried here: only MPEG-TS always ends with a whole row |
| `amovie`, as 8-bit sound | Every byte, in 5.1 and 9. Up to 255 wait for the next, or for the end |

An independent test found that a stream of padding never times out, so that a stop took 30 s and failed. Its decoder is now given the end after a second: `TestAURLThatSendsOnlyPaddingIsRecordedToItsEndAtAStop`.

**Tests.** `TestNeitherADeadDecoderNorAStopCostsAReencodedSourceAPicture`, `TestTheLastPicturesOfASilentURLThatFFmpegOpensAreRecordedAtAStop` and `TestARecordedURLIsReadWithItsPasswordWhichNoErrorShows`.

**Cost.** A second ffmpeg while recording. A picture's last bytes may wait for the next picture. A stop in a silence takes up to 20 s.

**What is left.** A connection ends with the process that holds it, so a kill of that second ffmpeg is still a loss, and is told of.
