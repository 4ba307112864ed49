# A stream of under 4 kB that followed a container was not recorded

**Found by** an independent test of sources.

**How it showed.** A pipe brought MPEG-TS or FLV, and then twelve small frames in another format. Those were lost, with exit status 0. If they were in Matroska and MPEG-TS followed, that was lost too.

**Cause.** A stream was sniffed for 4 kB, in case it was MPEG-TS that had been joined in mid-packet. If it ended sooner, those bytes were dropped. If MPEG-TS came sooner, the Matroska before it was found to be another writer's, and both were sniffed again for ever.

**Fix.** A stream that follows another is known from its first byte, so it goes to ffmpeg at once. On the real programs, 18 of 18 such sequences are now whole, for 9.

**Test.** `TestAShortStreamThatFollowsAContainerIsHandedOnWhole`.
