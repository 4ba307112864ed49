# A camera's pause put a thin link on the top layer

**Found by** an independent test. A pilot stopped for 1 s about every 7 s, and a viewer on 2 Mbps resumed on the 3.5 Mbps layer after about one pause in four.

**Cause.** The default lower layers have half of the top one's frames, and take longer to make. So the top layer could be the last to stop and the first to resume, and for a moment it was the only live one. The selector then took it as the lowest live layer, and kept it when the others came back.

**Fix.** A layer that fell silent together with a higher one stays live until that one has stopped too, or has gone on without it for 0.5 s (`media/pause.go`). If a higher layer does have to stand in, the selector goes back to the viewer's own as soon as that is live. A layer that rests, or is waking, is no longer offered once the base layer has stopped: the gateway's word that the camera is alive outlasted the lower layers by 1.5 s. The same case had [a second cause](../shared-links/a-pause-passed-for-room.md).

**Tests.** `TestACamerasPauseNeverLeavesItsTopLayerAlone`, `TestLayersThatDoNotComeBackFromAPauseHaveStopped`, `TestAHigherLayerStandsInOnlyUntilTheViewersOwnIsBack`.

**Cost.** If the lower layers never come back from a pause, their viewers wait 0.5 s longer for the top one. A viewer on a wide link whose layer was stood in for climbs again from its own.
