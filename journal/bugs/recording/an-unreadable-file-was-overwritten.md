# A file that could not be opened was overwritten

**Found by** an independent test of the operator's tools. After a restore by root, a relay could not read its history and events, and renamed new files over both.

**Cause.** Any error in loading gave an empty store, which was then saved.

**Fix.** Such a file is left alone, the alert is raised, and it is tried again at each save.

**Tests.** `TestAFileThatCannotBeOpenedIsNotReplaced`.

**Cost, and what is left.** Until it can be read, what is new is only in memory and on peers.
