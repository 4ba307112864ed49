# A trimmed MP4 stands still at each loop

Found by a tester. It has [since been fixed](files-that-did-not-loop-whole.md).

**How it shows.** A file that was cut by `ffmpeg -ss 1.3 -c copy` froze for 1.2 s at each of five loops. Uncut, or in Matroska, it did not.

**The cause.** Its edit list hides the pictures between a keyframe and the cut, and ffmpeg's `-stream_loop` counts them in the file's length.

**What was considered.** `-ignore_editlist` would show what was cut away. To close every gap in a file's timestamps would hurry a recording whose rate varies.

**The test.** `TestATrimmedMP4LoopsWithoutABreak`.
