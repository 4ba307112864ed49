# A full gateway darkened a watched camera whose pictures grew

Found by an independent test of the clients.

**How it showed.** Two pilots at 720p filled a gateway, and both were watched. One changed to 1080p, and its viewer got no frame from then on.

**Cause.** The larger reservation was refused for every set of layers, so none was made. The decoder, which is most of the cost, ran on.

**Fix.** A camera keeps the lowest of the layers that it was making, on the cores that it had.

**Test.** `TestAWatchedCameraWhosePicturesGrowOnAFullGatewayKeepsItsLowestLayer`.

**Cost.** The gateway runs one small encoder more than it has counted. That camera's viewers drop to its lowest layer until there is room, so `TestAWatchedCameraWhosePicturesGrowOnAFullGatewayKeepsAllItsLayers` is expected to fail.
