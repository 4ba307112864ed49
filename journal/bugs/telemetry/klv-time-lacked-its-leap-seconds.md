# KLV's time lacked its leap seconds

**Found by:** an independent test against specifications, as a lead.

**How it showed.** A sender whose clock has no leap seconds says so in tag 136. Its `time` was printed as UTC all the same, 29 s off.

**Cause.** Tags 136 and 137 were not read.

**Fix.** Both are added, as they were last sent. No frame is matched by that time, so only the printed value changes.

**Test.** `TestATimeIsCorrectedAsItsSenderSays`.

**Cost.** None.
