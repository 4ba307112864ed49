# NUT passed for MPEG-TS, and its writer was hung up on

**Found by** an independent test of sources. The video of NUT in a pipe paused for 26 s while its sound went on. The agent ended its decoder, the next had no header, and the rest of the flight was lost with exit status 0.

**Cause.** A stream was taken to have a header unless its clock ran at 90 kHz. NUT that is copied from MPEG-TS keeps that clock.

**Fix.** ffmpeg names the container, and NUT and MP4 always have a header. MPEG-4 in MP4 had the same fault.

**Test.** `TestAContainerWithTheClockOfMPEGTSIsKnownToHaveAHeader` fails without it. It costs nothing.
