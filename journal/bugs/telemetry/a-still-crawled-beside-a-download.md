# A still crawled beside a download, on a link with no video

**Found by** an independent test of [the fix that caused it](a-still-froze-another-relays-video.md). On an edge's link of 5 Mbps, beside one download, 645 kB took 56 s for 4.7.

**Cause.** The still gave way to any queue, though nobody was watching.

**Fix.** An edge asks where its video comes from, and asks anew once any does. So a relay that sends it none knows that there is none, and gives way to no queue.
It still starts slowly, and leaves at most 16 kB unsent in the kernel. The same still takes 5.1 s. A viewer who joined during one, on 1 Mbps, never froze.

**What failed first.** To find out whose queue it is, by single writes 300 ms apart, and to compete if it did not shrink. A real download's queue shrinks often, and the still took 129 s.
Without the test for shrinking, a link that video nearly filled passed for one with a download.

**Test.** `TestATransferOnALinkWithNoVideoDoesNotGiveWayToADownload`.

**What is left.** Between regions a relay cannot know of the others' video, and gives way to a download as it does where it sends video itself.
