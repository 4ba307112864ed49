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
