# A gateway has one budget of memory

**Problem.** An independent test killed a gateway of 4 GiB in four ways: [a store that came back](../../bugs/recording/a-returning-store-killed-the-gateway.md), [a disk that did](../../bugs/recording/a-returning-disk-killed-the-gateway.md),
[a short disk](../../bugs/recording/a-short-disk-killed-the-gateway.md), and [as many pilots as it admitted](../../bugs/gateway/more-recorded-pilots-than-memory.md). [Cameras that had gone](../../bugs/gateway/cameras-that-had-gone-kept-a-core.md) kept a core.
A gateway was many agents in one process, each of which took all that it wanted.

## Pools

| Option | Outcome |
|---|---|
| Close a camera that has gone, and open it again for each review | Not built. It forgets failures, ages and losses, and with the store away every camera has something to send, so all are open at once |
| Keep each camera's loops, and bound only whole pieces with a semaphore | Not built. It leaves 24,000 goroutines and 9,000 descriptors |
| **Keep each camera's state, make each loop a step, and run the steps from one pool for each job** | Chosen. An agent repeats the same steps |

The first version had one pool of 64 for uploads and reviews. It peaked at 158 MiB, but the store had none of 500 pieces after 20 s: all 64 shared the 17 Mbps with which uploads begin beside live pictures.
So there are now 4 uploads, and one more for each 8 Mbps of room. That still finishes none in the first 20 s, since six pieces of 10 MB take 28 s at that rate. Reviews have their own pool, since nothing can be deleted until the store has been asked, and they would have waited behind those uploads.

## The budget

Counting a recorded pilot as more cores would also have refused the 66th. But 65 of them take 1.4 of four cores, so that would have been false, and would have taken cores from viewers.
So memory is counted as memory. With `--cores` and no limit, the machine is shared, and its memory says nothing. The gateway then plans for the chart's ratio of 1 GiB for each core.

A watched camera is never denied for memory, since the sizing guide's sums are already users' settings. It only counts against new pilots.

Go's limit is 80% of the budget, less 100 MiB for each decoder. The heap grows to that whenever 1 GiB of backlog is written, so the peaks below are that limit, and not the live heap.

| Case, in 4 GiB | Before | Now |
|---|--:|--:|
| The store returns to 500 cameras' pieces | killed | 158 MiB |
| The disk returns to 36 pilots' 0.9 GiB | killed | 3,216 MiB |
| A short disk, with 1,000 cameras | killed | 393 MiB |
| 160 recorded pilots call | 142 taken, killed | 65 taken, 2,031 MiB |
| 3,000 cameras have gone | 1 core, 9,012 descriptors | 0.09 cores, 193 |
| 65 pilots and 3,000 folders in a real cgroup, through an outage and a full disk | not run | 3,276 MiB, nothing lost |

Each is one run on a busy machine.

## What is left

- A pilot counts for 40 MiB whatever its rate. At 8 Mbps each took about 29, with garbage.
- Uploads beside live pictures begin at 17 Mbps for the whole gateway, and grow by 3% a second. So 65 pilots put the store 90 s behind before it gains.
- During an upgrade, each process may have its own 1 GiB waiting for a full disk.
