# A camera with no picture got 201 at one relay and 404 at the rest

**Found by** an independent test of the core. An agent whose source had stopped was in no list, and was `camera.down`. Yet its own relay admitted stock players, who then waited for good. The others told them to start the camera.

**Cause.** A relay judged its own camera by its publisher's session, and the others by its video.

**Fix.** Ten seconds after its last video, which is when its claim ends, its own relay denies it too. The 404 says that a publisher is connected, and to check its source.

**Not taken.** To admit them everywhere. A stock player shows no reason for a picture that never comes, and does not ask again.

**Test.** `TestACameraThatHasLongHadNoPictureIsDeniedByItsOwnRelayToo`.

**Cost.** A stock player that happened on that relay must now offer again once the source is back. In a publisher's first ten seconds its relay still admits them, since video is as a rule about to come.
