# A list that named a pipe was played as a recording

**Found by** an independent test of the connectors. Live video of 5 s was given as 47 ms old.

**Cause.** Only a playlist's missing end marked a list as live.

**Fix.** A list is refused if it names a pipe, a socket or a device, however that is quoted.

**Tests.** `TestAListThatNamesAPipeIsNoRecording`.

**Cost, and what is left.** Each of a finished playlist's segments is looked at once.
