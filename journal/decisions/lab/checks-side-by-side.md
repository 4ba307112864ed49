# The checks, side by side

`make test` took 24 minutes on 32 cores, and nearly all of that was the real-time packages, one at a time, on under one core.

## What was built

- **Lanes.** Each has three cores and a network namespace, and takes shares of 25 tests. The tests come to 34 lane-minutes. The namespace keeps two lanes
  from taking each other's ports. It has a veth pair, since GStreamer gathers no candidate on loopback alone, and it keeps the caller's user id, so that browsers keep their sandbox.
- **Cores of their own.** With half of 32 cores, the lanes and the survey ended after 9 minutes, and the rest after 13. So the lanes have three eighths. Sharing them with niced scenarios was not tried: `nice` means nothing between two sessions of a kernel with autogroups, and a starved browser test fails.
- **The simulator's tests are shared among processes too.** About a hundred do not call `t.Parallel`. In one process they had used seven minutes of CPU, on one core, before the scenarios had begun.
- **`office` has four workers.** By its first half minute, one worker needs 9.1 minutes and two need 5.9. Workers spin while they wait, so on contended cores it and `stampede` took 14 minutes. They therefore start first, and the other scenarios give way.
- **`make same`** caches reports by the digest of the program, built with `-trimpath`. Only keys that the old report has are compared, so a new figure is no difference.
  By default it leaves out the 51 largest of 196 scenarios, which are most of the CPU.
- **The salt** is applied to the resolved scenario, so links, joins and faults stay as they are. It is the survey's "other luck", which now shares its code.

## What went wrong

- In a lane, `TestHugePagesAreFreedAndStayWhole` skipped itself in silence, for want of a mount namespace. Lanes have one now.
- The first salt missed the tests that stage a story without `sim.Run`.
- Type-checking a new JavaScript file also checks the old ones that it imports, if `checkJs` is on. So each new file has `// @ts-check`, and the lint insists on it.
- One of ESLint's packages ships Go files, which `go vet ./...` would find. `go.mod` ignores `node_modules`.

## A fifth lane

`make test` had grown to 25 minutes, for a target of 20. The lanes were the longest path: about 4,600 lane-seconds in four lanes, whose cores were under half busy.

| Option | Gain | |
|---|---|---|
| Five lanes, on 15 cores of 32 | The lanes take 16 minutes, for 19 | Taken |
| The race detector only on simulations that have several workers or loops, and on three tests of faults | Some 70 core-minutes, by a sample of 47 tests that took 14. That pays for the lane | Taken. It is looser: a race on a package's variable that only the other tests reach goes unseen. They all still run without the detector |
| The five tests that are most of the simulator's work start first, with all its cores | They had begun late, on six threads each | Taken |
| A profile-guided build of the simulator | 5% on two tests that were not profiled, for 2.5 core-minutes of compiling | Not taken |
| More tests at once in each lane, or niced simulations on the lanes' cores | Perhaps 2 to 4 minutes | Not tried. Two tests of browsers already fail now and then on starved cores |

Two tests on the real clock failed in a whole run, and their saved logs said why. A port that had been free was taken before its relay listened, so the program's tests now use ports below the ephemeral range.
And Chromium would not cache a page that was still fetching its late parts, in 8 runs of 72 on starved cores. That test now waits for them, and passed 58 runs of 58.
On those starved cores it also saw video go on for longer than a lease after a page had stopped: once in about 350 cases, and once in about 50 with `be7a0fa3`. We did not trace that.
