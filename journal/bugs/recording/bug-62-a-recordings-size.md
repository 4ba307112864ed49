# Bug 62, in part: a recording declared the base layer's size

Found by the audit of tests and documents, the review of the relay and the review of the viewer.

**How it showed.** A viewer begins on the base layer, so a file of 720p video said that it was 320x180.

**Cause.** The header is written at the first frame.

**Fix.** The size has a fixed length there, and is written over whenever a larger keyframe comes (`recording/header.go`). It costs at most five bytes.

**Test.** `TestARecordingDeclaresItsLargestPicture`.

**What is left.** A pipe cannot be written over. And ffmpeg 5.1, when it converts, goes by the first picture that it decodes: a file that declared a larger size still came out at 320x180.
Only dropping or scaling the first pictures would change that, so give it `-s`.
