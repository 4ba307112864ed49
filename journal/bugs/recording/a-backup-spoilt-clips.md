# A backup spoilt clips

**Found by:** an independent test of recording.

**How it showed.** Frames were doubled or missing, and times 10 s out.

**Cause.** A copy repeats a directory's name and numbers, which readers took to be unique.

**Fix.** Each run has its own name. Of twins the longest is read, and two agents' pieces under one name are told apart as takes.

**Tests.** `TestABackupThatWasMadeWhileRecordingChangesNoClip`, `TestAgentsThatRunFromCopiesOfADirectoryHaveATakeEach`.

**Cost.** Which of two such takes is called `.2` can depend on the time asked for.
