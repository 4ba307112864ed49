# A dead decoder cost the recording of a source that ffmpeg reads

**Found by:** independent tests of recording.

**How it showed.** The decoding ffmpeg was killed. A named pipe's writer got EPIPE, which ended the flight; on standard input 49 frames were lost. The hole blamed the source, and the exit status was 0.

**Cause.** One ffmpeg both held the source and decoded it, and what is recorded is made of its pictures.

**Fix.** H.264 or H.265 in a pipe's MPEG-TS is read by package ingest, and kept as it comes. Of any other recorded stream the agent holds the connection and the bytes (`spool.go`). The next ffmpeg is given the header, and the bytes from two keyframes back. Its pictures are passed over up to the last that was had, which is known by its checksum (`splice.go`). If that never comes, the loss is logged and fails the run.

| Way tried | Outcome |
|---|---|
| The first 16 KiB and the last bytes, matched by timestamp | Right for MPEG-TS, Matroska and NUT. Of 480 frames AVI kept 443, Sorenson 186 and MP4 184 |
| Each packet that ffmpeg tells of is found in the stream, which is cut there | Right for bare streams, multipart JPEG, Y4M, IVF, AVI and FLV. MP4 also needed its fragments' offsets moved |
| HTTP: the tap reads the answer that it passes on | Right, and the first ffmpeg gets the same bytes as before |
| RIST by `concatf:`, `subfile:` and `async:`, to keep its secret out of the arguments | No byte came |
| RIST by a second ffmpeg's `movie` filter, which decodes no video | The same bytes, for about 7% of a core at 8 Mbps |

A second ffmpeg that only changes the container was weighed for all of them. It can be killed too, and hides the losses that the decoder must know of.

An independent test of this found five new losses, each now mended.

| Loss | Cause | Test |
|---|---|---|
| 16 s, after a pause of the video beside sound | The next decoder began without a header | `TestADecoderIsKeptWhileOnlyItsSourcesSoundGoesOn` |
| All, if a server's chunks end in a bare LF | net/http is stricter than ffmpeg | `TestABodyIsReadAsLaxlyAsFFmpegReadsIt` |
| Most of a pipe of WebP | Each picture passed for AVI's header | `TestOnlyAnotherStreamsStartEndsADecodersStream` |
| All of a second MP4 that followed with no gap | Only a gap showed a header. The first mend took each repeated header for another writer's, so it now takes fragment number 1 | `TestAStreamThatBeginsAgainWithNoGapEndsItsDecoders` |
| 20 s, if a decoder hung at its start | It passed for a silent source | `TestADecoderThatHangsBeforeItsFirstPictureIsTakenToHaveCrashed` |

**Tests.** `TestNeitherADeadDecoderNorAStopCostsAReencodedSourceAPicture`, `TestARISTSourceOutlivesItsDecoder`, `TestAStillSceneHasEachPictureOnceThoughItsDecoderIsEnded`, `TestADeadDecoderOfAPipeWithNoTimestampsCostsTheRecordingNothing`, `TestAPipeOfH264LosesNothingWithItsDecoder`.

**Not fixed.** A device and a URL such as `ftp://` are still opened by the decoder. [A playlist](a-playlists-dead-decoder.md) has another cure. A device would need that second ffmpeg, and there was none to try it on. `TestADeadDecoderOfADeviceCostsTheRecordingNothing` is expected to fail.

**Cost.** 32 MiB of the stream are kept, and up to 64 MiB more wait for a slow decoder. A picture that kills three decoders in a row is given up.
