# Three untruths of a recording that had been copied

**Found by** an independent test of the operator's tools, which followed the guide's backup and restore.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a restore, all that was recorded since the backup was a `restart` hole | The machine noted only its last run's name, which the backup had too | The note has that run's last piece and length as well | `TestTheTimeSinceABackupOfTheLastRunIsNotKnown` |
| A copy had the start of one piece and all of the next. The 8 s between were `recorded` | A piece followed another by its number alone | It must also end where the next says that it did | `TestTheRestOfAPieceThatWasCopiedOnlyInPartIsNotKnown` |
| A restored bucket listed unchecked, damaged video as sound | Uploads and gateways read a directory's notes, and not the marks of a bucket's copy | Both heed those | `TestAPictureThatIsYetToBeReadStaysSoInABucketsCopy` |

**Cost.** An agent writes 41 bytes to its note at each flush, and does not sync them. So if the power fails and the disk is lost, a backup of the last half minute can still give a hole.
