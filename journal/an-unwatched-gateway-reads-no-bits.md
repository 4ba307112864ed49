# An unwatched gateway lists a cut-off picture as sound

**Found by:** an independent test of recording.

**How it showed.** One RTMP picture lacked half of its slice. It and the 19 built on it lay in no hole. An agent lists the same bytes as a loss.

**Cause.** A picture is read to its end only beside a decoder. Numbers, timestamps and the link's own losses are always checked.

**Fix.** None. Reading every recorded picture was measured (`BenchmarkAPictureOf1080pAt8Mbps`): 7.4 ms each with CABAC or H.265, which is 0.22 of a core for a pilot who now takes 0.015. A gateway would hold a fifteenth as many, and would refuse the rest, whose flights would then not be recorded at all. The bytes are kept as they came, so the check can be made later.

**Tests.** `TestAPictureThatLacksItsEndIsListedThoughNobodyWatches` is expected to fail.

**Cost.** None.
