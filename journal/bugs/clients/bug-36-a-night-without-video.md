# Bug 36: a viewer who waited all night stayed dark in the morning

Found by the review of the relay and the review of the camera's side.

This is the viewer's half of the bug. The other is a plain publisher's layer that returns after hours.

**How it showed.** A camera's uplink was down for seven hours, and a screen stayed on it. The camera came back, and the picture did not.

**The cause.** Timestamps wrap every 13.3 hours. After half of that, each keyframe seemed older than the last frame that the feed had sent.

**The fix.** The feed compares timestamps only of frames captured within a minute of each other. Two siblings:

- The viewer took the morning's first keyframe for one that had skipped nothing, and would have shown it on a layer that was never proven.
- A track took last night's packets for ones just missed, so a newcomer could not start from the keyframe that it really had just missed.

The gate, the splice, the meter, the clock's bound and the recorder were read, and already allow for a long silence.

**The cost.** None.

**Tests.** `TestThePictureComesBackAfterHoursWithoutOne`, `TestThePictureComesBackWhicheverLinkWasDownAllNight`, `regressions/camera-away-all-night.yaml` and `regressions/camera-off-overnight.yaml`, which both hold on seeds 1 to 20 too. For the siblings, a row of `TestAPictureThatSkipsOrFreezesComesBackNoHigherThanIsProven`, and `TestWhatWasJustMissedIsNeverFromBeforeTheNight`.
