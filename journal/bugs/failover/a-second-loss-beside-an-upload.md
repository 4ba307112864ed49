# A second lost relay, beside an upload, cost over 3 s

**Found by** developers, in simulation.

**Cause.** In [a jam](../shared-links/bug-35-redials-fill-the-way-back.md) a viewer puts off its next standby for up to 32 s, so that a crowd's queue can drain. An upload's queue does not drain. With no standby, a failover needs a handshake of six round trips through it.

**Fix** (`failover/jam.go`). A viewer cannot see whose queue it is in, but it knows when that began. One that had stood for 4 s before the relay was lost is not made of that loss's dials. The standby is then dialled through it, once, within 3.3 s.

Two relays were killed 8 s apart, on seeds from 101. These are the second failovers by UDP that took over 3 s:

| | queue | before | if the line's Pings had all been queued | if the jam had lasted (kept) |
|---|---|--:|--:|--:|
| One viewer, of 40 | 300 ms | 0 | 0 | 0 |
| | 500 ms | 40 | 0 | 0 |
| | 1 s | 40 | 0 | 0 |
| Fifteen, of 120 | 300 ms | 24 | 24 | 0 |
| | 500 ms | 96 | 0 | 0 |
| | 1 s | 120 | 0 | 0 |

The slowest took 8.4 s, and now takes 2.8. No more first failovers were late.
In a drill on real processes, behind 500 ms, 8 failovers of 16 were late, and now the slowest takes 1.9 s.

**Tests.** `TestASecondLossBesideAnUploadIsOverInTime` and `TestACrowdBesideAnUploadHasItsStandbysForASecondLoss`.

**Cost.** A crowd's handshakes take some seconds of the way back from the upload.

**What is left.** WebSockets gain little, since such a queue [resets them anyway](../layers/an-upload-that-fills-the-way-back.md). An upload that begins with the failover still puts the standby off.
