# `watch` and `camera` at the ends of pipes

Found by a tester.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `watch --save /dev/stdout` wrote its figures into the recording, which was then unplayable | Only `-` moved them to standard error | So does any name of the pipe that standard output is | `TestARecordingToStandardOutputByItsNameHasNoFiguresInIt` |
| With a named pipe that nobody read, `--for` and SIGTERM were ignored | Opening it blocks | They end the wait, with an error | `TestAWatchEndsInTimeThoughNobodyOpensItsPipe` |
| So they were with a reader that had stalled | The last frames were waited for | A pipe that takes nothing for long is given up, with an error. A disk is waited for as before | `TestAPipeIsWaitedForOnlyWhileItIsRead` |
| `camera /dev/stdin` outlived its producer, so no supervisor restarted them | Every source was tried again for ever | It exits with status 1 once a pipe with no name is empty and has no writer | `TestACameraEndsWithTheProgramThatFedIt` |

Each test fails without its fix.

**What it cost.** A reader that stalls for over a minute just as `watch` ends, or for 10 s if a signal ended it, loses the recording's end, which is said.

**What a tester then found.** It was 10 s after `--for` too, so a reader that paused for 15 s got 44 frames of 138, though all had been kept for it. Now it is a minute, unless a signal comes meanwhile: `TestAStalledReaderIsWaitedForAMinuteUnlessASignalComes`. So `--for` can be overrun by that long.

**Still open.** Only on Linux is such a pipe told from a named one, which may get another writer. Elsewhere `camera` goes on trying.
