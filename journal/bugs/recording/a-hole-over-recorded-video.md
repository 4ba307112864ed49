# A hole was listed over recorded video

**Found by:** an independent test of recording.

**How it showed.** An old disk, a clock that was set, or a second gateway gave a hole over a flight, which clips left out or answered with 404.

**Cause.** One recorder's gap was stated of the camera.

**Fix.** A gap between takes is not known if any piece lies in it, however far back. A gateway states none between connections.

**Tests.** `TestAnOldDiskListsNoHoleOverWhatWasRecordedSince`, `TestWhatAnotherRecorderHasIsNoHole`, `TestAFleetKeepsEachCamerasNewestConnection`.

**Cost.** A lone gateway's true gaps are not known either. Gaps that gateways have already written cannot be told from an agent's.
