# Tests on the real clock that say why they failed

**The problem.** Three changes in a row met a test that failed on the real clock, and nobody could say whether the product or the host was at fault. Some tests dropped their programs' logs, and nothing recorded the host.

| Option | Why, or why not |
|---|---|
| A witness of stalls in each test | There are over a thousand, and each new one would have to remember it |
| A `TestMain` in each package | It cannot tell when each test ran, and dies with a test that panics |
| **A program around `go test -json`** | Chosen. `lab/testrun` sees every test's start and end, and outlives a panic or a time-out |

It sleeps for 10 ms at a time to find stalls, and reads how busy its own cores were each second. Stalls alone were not enough: on cores that were full for 193 s of 203, it saw none over 47 ms, since the kernel favours a thread that wakes.

## What it showed at once

- Two browser tests that failed on a shared machine had full cores for most of their time.
- A test of AVI in a pipe failed with no stall and no full second. That was a race in the product: one reader of ffmpeg's packets judged the first gap before the other had noted the container. It failed 18 times in 50 on two busy cores, and none in 30 once mended.

## Tests that need no clock

The recorder's seeded tests took up to 116 s each in a lane, with the race detector. They now run with the units. Their names were first kept in a file, which was not committed.
The empty pattern then skipped every test in the lanes, and those packages still printed `ok`. So the names are in the Makefile itself.

## A stall's excuse

A drill excused any freeze of up to 3 s near a stall, as if every viewer had failed over. A viewer who did not flee from a fault is now allowed only the stall's length beyond 200 ms.
