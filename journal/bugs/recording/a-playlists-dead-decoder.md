# A playlist lost pictures with its decoder, and at a stop

**Found by** the developers, as what [the spool](a-pipes-dead-decoder.md) left.

**Cause.** A playlist's video comes in many answers, so it is on no tape. And ffmpeg keeps two pictures until more come, or its input ends.

**Fix.** The server is the tape: each ffmpeg begins three segments back. The next one passes over pictures up to the last that was had, by their checksums, as on a tape.
At a stop, the proxy refuses ffmpeg's next request, which ends its input.

With two kills in 30 s, and segments of 1 and 2 s, every frame that was fetched was recorded once, and the exit status was 0.

**Tests.** `TestADeadDecoderOfAPlaylistCostsTheRecordingNothing` and `TestTheLastPicturesOfASilentPlaylistAreRecordedAtAStop`.

**Cost.** A stop takes up to one segment longer.
