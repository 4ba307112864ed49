# A flight's end is recorded again from a rendition whose timestamps are offset

**Found by** an independent test of [the fix for a rendition that outlasts the best](a-playlists-end-was-judged-by-bytes-and-numbers.md). Two ffmpeg packagers had the same 12 s: the best in MP4, and the lesser in MPEG-TS, with other numbers and 6 s behind. Frames 330 to 359 were recorded again, 6.3 s late and after a false hole.

**Cause.** `hls/sequel.go` trusts that the timestamps of renditions match, as RFC 8216 §6.2.4 demands. ffmpeg begins MPEG-TS at 1.4 s, and MP4 at 0.

**Still open.** To undo that fix, or to keep it to renditions of one container, would again lose up to ten segments in silence where the lesser does go on. That is worse than to record the offset twice. Dates would tell, but ffmpeg states none by default.

**Test.** `TestARenditionThatOnlyLagsIsNotReadThoughItsTimestampsAreOffset` is expected to fail.
