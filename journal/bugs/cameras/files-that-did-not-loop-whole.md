# Some files did not loop whole

**Found by** the developers, and listed as known issues.

| File | Cause | Fix |
|---|---|---|
| A trimmed MP4 stood still | ffmpeg counts what its edit list hides in a loop's length | A list names it 10,000 times, so it is opened afresh |
| MPEG-TS of three pictures was dark | ffmpeg joins timestamps only if they go back by 0.1 s | The same |
| MPEG-TS that was cut from open groups lost its start | ffmpeg seeks to when its first picture is shown, which is past its packet | With `nofillin` it seeks to the first packet. A filter closes the gap of 0.7 s that 5.1 then leaves |

**What failed.** The list does not empty the decoder. Of eight bare streams with no IDR picture, each then lost up to 14 pictures at a loop, or had up to two garbled ones. The `movie` filter empties it, but cannot seek in those. So they are still dark for 2 s at each loop.

**Tests.** `TestATrimmedMP4LoopsWithoutABreak`, `TestMPEGTSOfAFewPicturesInAFileLoops` and `TestNoPassOfAFileWithNoIDRPictureIsBuiltOnTheLast`. `TestABareStreamWithNoIDRPictureLoopsWithoutABreak` is expected to fail.

**Cost.** In the third kind, a true pause of over four pictures is closed too.
