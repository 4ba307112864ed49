# Timestamps that began again froze a gateway's picture later

**Found by** an independent test of the connectors. The picture stood for 2.4 s when a pilot's new timestamps passed the time at which the viewer had come.

**Cause.** The filter that skips the replayed pictures went by their timestamps alone, for the life of the decoder.

**Fix.** It counts them too.

**Tests.** `TestOnlyTheReplayedPicturesAreSkipped`.

**Cost, and what is left.** None.
