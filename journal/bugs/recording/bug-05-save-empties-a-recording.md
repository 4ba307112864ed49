# `watch --save` emptied an existing recording

Found by the review of the viewer.

**How it showed.** Running the same command twice, or a supervisor's restart of it, left the first inspection at 0 bytes, even when the second run then failed.

**Cause.** The file was opened with `os.Create`.

**Fix.** `recording.Files` writes only to files that it has made, with `O_EXCL`, and to pipes and character devices. A look before opening is not enough: of two runs that start together,
the first has an empty file until its picture comes. So an empty file is refused too, and a run that got no video removes its own.
`token keygen` had the same fault, for `NAME.pub`: on a relay, which has no `NAME.key`, it replaced the keys that the relay trusts.

**Cost.** `--save` with a file that exists now exits with 2, and says to move it or name another. A supervisor must give each run its own name, such as one with the date in it.

**Tests.** `TestAWatchThatGetsNoPictureLeavesAnEarlierRecordingAlone`, `TestTwoRecordingsNeverShareAFile`, `TestANewKeyLeavesTheKeysThatRelaysTrustAlone`.
