# SRT's backlogs and drift

## The problem

gosrt [dropped a backlog that had reached the socket](../../bugs/recording/srt-dropped-a-backlog.md), and [took a queue for drift](../../bugs/cameras/srt-took-a-queue-for-drift.md). It has an option for neither, but for switching its tracer off.

## Backlogs

A packet passes three queues: the port's (2,048 packets), the connection's (1,024), and the reader's (1,024). Each drops what finds it full. A socket of 4 MB holds about 3,600 packets, and after a pause they all come at once and are all due at once.

| Option | Verdict |
|---|---|
| Feed the library no faster than it is read | It mends only a gateway, whose sockets we read. The reader's queue is filled by a timer, with all that is due, so the feed would have to follow what is due too |
| Swap in longer queues by reflection | The library's goroutines read those fields with no lock, from before we are given the connection |
| A fork | 21,000 lines, with its tests, to keep up |
| **Put packets straight into the connection's queue, and wait for room. Take them from the receiver as they fall due** | Chosen. The receiver's callback can be replaced under its own lock. The connection's queue is emptied by a goroutine that never waits, so waiting for it holds up no other call |

The agent's listener and caller read their own sockets, and cannot be told not to. A gateway's way, a second socket with `SO_REUSEPORT`, does not serve a caller. So we hold the socket's lock for reading, through `syscall.RawConn`, and read a duplicate of it.
That lock is not fair, and the library's reader would take it back before we woke. It also takes its `shutdownLock` between two reads, so we hold that until we have the other.

With the connection's queue stopped for 1,124 packets, the library dropped 99 in each of the three roles, and now drops none. Tests fail if a new version of the library moves any of these fields.

## Drift

| Option | Healthy seconds that were dark, after two dips | True drift |
|---|--:|---|
| The library's tracer: the mean lateness of 1,000 answers, less half the change in the round trip | 51 to 53 of 81 | Followed |
| None | 0 of 81 | Not followed. At 0.01%, a latency of 120 ms is used up, or doubled, in 20 minutes |
| The quickest packet of the last 10 to 20 s | Not run | Followed, but a queue that stands for longer is followed too, and the picture's age then hides it |
| **That, less whatever the change in the least round trip could explain, by at most 0.1% of the time** | 0 of 82 | Followed, about half a minute behind |

A change in the round trip may lie on either way, so it leaves a range in which the drift must be. The correction moves only when it is outside that range.
It is written into the library's own field from its logger, which is called for each packet by the one goroutine that reads the field.

True drift was tried for 4 minutes on real sockets, through a proxy that scaled the sender's timestamps by 0.05% each way, which comes to 120 ms. From the sender's write to our read, the quickest packets took 130 ms with no drift, and stayed at 119 and 135 ms with it.
With the fast clock, the latency that counts toward an age read 106 to 113 ms for 120. `srtTiming.shift` measures it from looks that are 47 ms apart. It may no longer be needed, now that only proved drift moves the clock.
