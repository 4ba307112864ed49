# An old keyframe was the "exact" newest still

**Found by** an independent test of the cluster. For a stock encoder with a keyframe every 30 s, `exact=1` gave 200 and a picture that was 18 s old.

**Cause.** Any answer to a request that named no frame counted as exact.

**Fix.** The camera's relay gives the keyframe's offset from the request, and waits for a new one if that is over 400 ms. An older one is not exact.

**Test.** `TestAnOldKeyframeIsNotPassedOffAsTheNewestFrame`.

**Cost.** Such a request waits for up to 3 s more often. An older relay gives no offset, so its keyframe still passes for exact during an upgrade.
