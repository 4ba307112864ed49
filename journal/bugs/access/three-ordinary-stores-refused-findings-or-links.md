# Three ordinary stores refused findings or links

**Found by** an independent test. On a bucket that replaces nothing, a second finding of one frame could never be saved. On a directory, relays of two users could not read each other's objects. From a store 180 ms away, 180 links could not be listed.

**Cause.** Any refusal of a write failed the request, though the object was there. Files had the mode 0600. A list had 3.5 s for all its requests, 16 at a time.

**Fix.** After a refusal, an object that reads back with the same bytes counts as written. Files have the mode 0660, less the umask. Each link has its own time, and 64 are read at once.

**Test.** `TestAStoreThatReplacesNothingHasWhatIsSentAgain`, `TestADirectorysObjectsAreAsOpenToItsGroupAsItsFoldersAre`, `TestAFullListOfLinksComesFromAFarStoreAndASlowOneCanRevoke`.

**Cost.** Files that the last release wrote keep their mode.
