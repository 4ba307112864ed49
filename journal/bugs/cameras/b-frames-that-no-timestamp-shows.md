# B-frames of bare MPEG-2, and in AVI, were not counted

Found by a tester.

**How it showed.** Bare MPEG-2 with two B-frames on standard input was 209 ms old, and viewers were told 138. With none it was 170, and they were told 139. In AVI, H.264 with three was 247 ms old and said to be 136, and MPEG-4 with two 170 and 139.

**The cause.** Neither says when a picture is shown, so ffmpeg makes that up, and its timestamps are in order. The pictures' own order was read only in H.264 and H.265, and heeded only in a bare stream.

**The fix.** It is read in MPEG-1, MPEG-2 and MPEG-4 too. It is also heeded in a container with a header, if the pictures are out of order and their timestamps are not. No age in those cases was understated then.

**The test.** `TestBFramesThatNoTimestampShowsAreCounted`.

**The cost.** They are now taken for up to 90 ms older than they are, as in FLV: 258, 177, 337 and 258 ms.

**What a tester then found.** Bare MPEG-2 that says `low_delay` was charged a frame that it does not take, and so was dark at 8 frames a second. That bit is now read from each sequence extension, and believed unless B-frames come. The tester's source went from no frame to 189, and no age was understated. The test has that case, which fails without it.
