# A rollback set good video aside

**Found by:** an independent test of upgrades.

**How it showed.** After a rollback, a change of key and a second upgrade, the flights that the last version had recorded with the good key were set aside as revoked.

**Cause.** That version goes on with the last piece's recorder, whose note named the old key.

**Fix.** Its first piece says that it follows a restart, which no gateway's now does. Nothing from there on is judged by the note.

**Tests.** `TestWhatTheFirstVersionRecordedUnderAKeysNameIsNotSetAside`.

**Cost.** It needs that first piece to be on the disk still.
