# A loss of power with a lost disk could list a false hole

**Found by** an independent test of recording.

**How it showed.** The disk was replaced by its backup. The time since that was listed as a hole, though the lost disk had video of it.

**Cause.** The machine notes how far each run got, but synced only a run's first note. After a loss of power the note was older than the backup, which so passed for the newest disk.

**Fix.** Each note is synced. No frame waits for that.

**Cost.** Up to 2.5 small syncs a second, on the disk of the state directory.

**Test.** `TestTheTimeSinceABackupIsNotKnownAfterALossOfPowerEither`. No real power was cut.
