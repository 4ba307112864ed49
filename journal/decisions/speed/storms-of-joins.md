# Storms of joins

## The problem

When a zone is lost, its viewers all open new sessions at once. The bench's storm had only 32 offers open at a time, and broke no promise, so at first there seemed to be nothing to fix.
With 600 at once on one core (`--at-once 600`), the relay of `b42cf987` had answered 143 of 1,200 when it began to refuse them as short of CPU.
Go runs all its goroutines alike, so hundreds of runnable handshakes leave the loop, and each other, waiting.

## Handshakes take turns

A handshake takes one of a few slots from when it has read something until it writes or reads again, so a slow client holds none. There is a slot for every two cores; a single core's rests for as long as it has worked.
Steps go by rank, not by when they began to wait, or each handshake would go to the back after each flight, and all would end together.
DTLS goes first, since it has a seat. One network's TLS handshakes rank 8 ms apart, so that its storm delays no other. One that has waited 8 s is dropped unworked.

Pion's last flight is made after its reader has gone back to read, so the slots pace it but do not count it. Tokens have had a bound of their own, of a quarter of the cores.

| 100 viewers of the top layer, with TLS and tokens | |
|---|---|
| one core; 1,200 joins and 2,400 refusals, 600 at once | all rightly answered, and no promise broken, in two runs |
| two cores; 2,000 and 4,000, 1,000 at once | all rightly answered, but **every viewer froze, for about 3 s**, in two runs |
| the same, with the storm in a process of its own at idle priority | no promise broken, in one run. The joins took 3.7 s in all, and each from 0.6 to 3.0 s |

The freeze was the bench's own: its cameras and viewers shared one core, and one Go scheduler, with a thousand clients' handshakes. The relay dropped no packet as stale.

## What a join costs

`bench --joins 2000 --secure`, on three cores of a busy virtual machine, clients included.

| change | gain | kept |
|---|---|---|
| `GOGC=400` for 40 | 551 a second a core for 405; refusals 1.4 to 1.9 times. But 66 KiB a standby, for 22 | no |
| `GOGC=1600` | 532, and 133 KiB | no |
| Up to 64 MiB of room in a storm, given back afterwards | Collecting fell from 16% of the profile to 2%, and page faults rose from 2% to 5%. 20 to 24 KiB a standby | yes |
| The same with 24 MiB | 313 for 352, side by side | no |
| DTLS offers P-256 and P-384, and not X25519 | The key exchange fell from 6.3% to 2.5%. Go has assembly and tables for P-256, and the certificates are on it already | yes |
| Keep the `gob` decoder that reads Pion's secrets | 3.8% to 2.1% | yes |
| Pion's key log in place of `gob` | It lacks the server's random, and the state gives only 28 of its 32 bytes | no |

| beside `b42cf987` | joins a second a core | refusals of the three kinds |
|---|---|---|
| in turn | 377 for 235; 371 for 313; 383 for 266 | 1.5-1.6; 1.2-1.5; 1.1-1.5 times |
| side by side | 352 for 230 | 1.4-1.6 times |
| in turn, on a quiet machine with eight cores | 485, 518, 568 for 276, 387, 362 | about 1.9 times |
| after the change below: in turn; side by side | 473 for 305; 358 for 284 | 1.3-1.6; 1.4 times |

**A wrong guess.** At first the room was for four seconds of any garbage, since we took it to be free once given back. It is not: sessions that are made among garbage keep their pages.
The bench's ordinary hundred joins a second left 244 KiB a viewer in the fleet's mix. With half a second's room until garbage passes 64 MiB a second, that is 205, side by side.
Joins were 7% dearer in one pair and 9% cheaper in another, and refusals up to 15% dearer. After a real storm a standby still holds 25 KiB, for 19.

**The target was twice, and is missed.** What is left has no peak: Pion's handshake is a quarter, of which the curve is well under half; Go's TLS 19%, half of it the hybrid key exchange;
the loop 16%, nearly half of it ten small sends; the token 5%; waking threads 7%; growing stacks 4%; and the rest HTTP and TCP.
Twice would take a DTLS handshake of our own, or TLS without ML-KEM. We want neither.
