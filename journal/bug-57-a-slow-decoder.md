# Bug 57: a device that decodes too slowly stays on the top layer (open)

Found by the check in real Chromium.

**How it showed.** On a busy machine a 720p page was frozen 29% of five minutes, with no change of layer, beside 360p pages that were frozen under 1%.

**The cause.** The player knows when its decoder made a frame late, and uses that only to choose a caption. The relay sees a link with room.

**Not fixed.** Nothing was tried. The player could lower its Wish while that lasts, but needs a rule for going back up that does not flicker. No late frame is drawn meanwhile, and the caption says that a lower quality may help.

**Test.** `TestADeviceThatDecodesTooSlowlyAsksForALowerLayer`, which is expected to fail.
