# Bug 57: a device that decoded too slowly stayed on the top layer

Found by the check in real Chromium.

**How it showed.** On a busy machine a 720p page was frozen 29% of five minutes, with no change of layer, beside 360p pages that were frozen under 1%.

**The cause.** The player knew when its decoder made a frame late, and used that only to choose a caption. The relay sees a link with room.

**The fix.** After four seconds in which the decoder has cost three frames or more, the player wishes for a layer less, and says why (`player/burden.go`). One stall does not count, however long.
It tries the next layer again after 25 s, and after five minutes if that fails, so that the picture changes at most four times in five.

**The cost.** A device that was only busy is a layer low for that long. One that is always too slow freezes for 4 s at each try.

**The tests.** `TestADeviceThatDecodesTooSlowlyAsksForALowerLayer` fails without the fix. Also `TestASlowDeviceSettlesOnALayerThatItDecodes` and `TestADeviceThatWasOnlyBusyGetsItsLayerBack`.

A tester then starved the decoder of real Chromium. The page stepped down in 3 to 5 s and said why, and was back on the top layer about 50 s after an 11 s spell.
