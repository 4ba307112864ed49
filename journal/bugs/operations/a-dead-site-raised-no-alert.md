# A site whose link had died raised no alert

Found by a tester of the operator's tools.

**How it showed.** Six viewers lost their link. After 6 s they were in no metric, so `ViewersWithoutPicture`, which waits five minutes, could not fire.

**Cause.** A silent viewer loses its seat, and only seats were counted.

**Fix.** `steadycast_silenced_viewers_total` counts them. The alert also fires if over 5% of viewers, and more than five, fell silent in 15 minutes and the cluster has as many fewer. It clears after those 15 minutes, since a relay cannot know that they still want to watch.

**Tests.** `TestAViewerThatFallsSilentIsCounted`, and three cases in `deploy/alerts_test.yaml`, which `promtool` runs and `make test` does not.

**A gap in the fix,** found by a tester of it. A WebSocket is reset before its seat goes, and so was not counted; nor was a plain player. A session that ends in silence now is (`TestAViewerWhoseSessionEndsInSilenceIsCounted`).

**Cost,** by reading and not measured. One more metric. The alert can also fire when many viewers leave without a word at once.
