# 160 idle relays did not form a cluster

An independent test found it. On 26 cores, 160 relays with no client used every core, and had no mesh after 60 s. A hundred formed one in 12 s.

## The cause

A hundred relays on ten cores show the same. Each made 65 to 165 new TCP connections a second, and had at most 7 of its 99 direct sessions after 46 s. In their profiles, making and serving HTTP connections took over half of the CPU, and the loops 6%.

A relay asked every peer that it did not hear for its backlogs at each beat, for the members every 2 s, and what listens at its address. It also dialled each for a second session.
A question has one second. Once the answers came later than that, every connection was thrown away and made again, and the mesh's own handshakes never ended. So no peer was ever heard.

## The fix

Among more than 32 peers:

- questions that no client waits for take turns, four at a time;
- after a round in which nobody named the members, eight peers are asked, and not all;
- peers that were never heard are dialled for that second session only twice a second in all.

The three were not tried apart. `TestARelayThatHearsFewOfManyPeersTriesThemInTurn` shows it, and `TestARollCallWaitsBehindNoRoutineQuestion` that lists do not wait.

| Relays, cores | Before | After |
|---|---|---|
| 80, 10 | formed in 27 s | 8 to 11 s |
| 100, 10 | not in 46 s | 22 s |
| 160, 26 | not in 60 s; 0.16 cores and 2,270 packets a second each | 15, 15 and 16 s; 0.12 cores and 640 packets |

## What it costs

If a whole region of a large cluster is silent, each of its relays is asked these questions less often: every 25 s with 50 of them, for 2.5 s. A peer that is back still dials at once.
An idle relay of 160 still takes 0.12 cores on this machine, mostly for its loop's wakes and system calls.
