# Containing a panic

Bugs 1, 2 and 3 were each an index out of range in one viewer's arithmetic, and each ended a relay with all its viewers. There will be another, so a panic now costs as little as can be trusted.

| a panic in | costs |
|---|---|
| a viewer's, publisher's, pull's or neighbour's code: opening, a datagram, a timer, its status, closing | that session |
| reading a datagram (STUN, SRTP, a data channel), or a data channel's timer | the session at that address |
| a group's work on one member, or the correlation of one | that viewer |
| a group's other work | the group; its viewers get a new one within half a second |
| a camera's own code | that camera's sessions on this relay; those who dial again get a new one |
| [admission, or a peer's message](../../bugs/access/bug-a-panic-that-every-relay-would-meet.md) | that offer or message |
| presence's timers, the drain, writing a batch of packets, or a library's goroutine, such as DTLS's handshake | the process, as before |

The last row is on purpose. That state is everybody's, and a batch is written under a lock. Clients fail over from a relay that has ended, and might stay on one that limps.

A session that panics is only marked, and closed at the top of the next `Advance`, since its caller may be going through a list that it is on. Closing undoes what the session has noted that it holds. So a watcher now takes its place on the camera's list before its feed reads anything.

Each panic counts in `steadycast_panics_total`. It is logged with its stack: the first 20, and then one in five seconds. In a test, a drill or the simulator nothing is contained, so a panic still fails the run.

**The cost.** A deferred call for each datagram and each timer; it was not measured. The pinned scenarios' reports are the same.

**Tests.** `TestAPanicClosesItsSessionAndNoOther` injects one in fifteen places, while three other viewers must never wait 150 ms for a frame. `TestPanicsAtRandomLeaveTheBooksSound` injects them among hostile viewers, and once a second works out the seats, demand, groups and lists from the open sessions; it also passed on 300 seeds. `TestAPanicInOneSessionIsLoggedAndCountedAndHarmsNobody` and `TestAPanicInReadingADatagramEndsOnlyItsSession` use real sockets.

## Looking for the next

`TestHostilePeers` drives two relays for 45 s with viewers or cameras that lie, and fails on a panic, a spin, a flood, padding beyond its ceiling, or books that do not balance. Before the fixes, 22 of its first 93 runs panicked, in all three places. `make test` runs fixed seeds, with some of each, and `-seeds 1000-2999` runs others.

After the fixes and with the ceiling, 5,000 fresh runs were clean: seeds from 300000, 2,300 each of lying viewers and cameras, and 400 of wound clocks. The most that a viewer was sent in a second was 78 Mbps, video included.
