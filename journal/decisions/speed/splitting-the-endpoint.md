# Splitting the endpoint

**The problem.** `transport.Endpoint` had 112 methods, and was listener, dialler and packet engine, in one package of 5,889 lines.
A UDP socket read the endpoint's routes, a batch read a session's keys, and the endpoint took a TCP connection's lock.
Several loops behind one port, or several connections for one viewer, would have had to change all of it at once.

**Now.** [The architecture](../../../docs/design/inside-a-relay.md#the-transport) says what each part owns.
`Endpoint` has 10 methods of its own, `listener` 15, `dialler` 24 and `engine` 65. They are embedded, so the exported names are as before.
About 3,100 lines are in `udp`, `tcp`, `outbox`, `seal` and `link`. The whole grew by about 500: imports, comments on what is now exported, and names kept for callers.

**Options.**

- *Batches and workers in `udp`* was the plan. But a batch holds packets for TCP connections too, so they are a package of their own, above both. That took SRTP along, since workers encrypt.
- *The dialler in a package of its own* was not built. It reads a session's state and paths, and the engine calls it in seven places, so most of a session would have been exported.
- *A call for each datagram* is how a socket reaches the loop. One more call before each read's datagrams keeps the prefetch of their sessions, which the socket used to do itself.

**Speed.** `steadycast bench --viewers 100`, alternately, on two cores of a busy machine. The builds differ only in `internal/transport`. No promise broke.

| | Before | After |
|---|---|---|
| CPU for a packet, us | 9.14, 7.82, 7.67 | 7.60, 8.46, 8.27 |
| Added delay at p99, ms | 3.50, 2.20, 2.15 | 2.25, 2.30, 2.40 |
| Memory for a viewer, KiB | 343, 306, 313 | 356, 328, 356 |
| The collector's heap goal, MB | 29.1, 28.3, 28.2 | 29.2, 28.7, 28.8 |

Runs of one build differ by up to 19% in CPU, so a change of a few percent would not show.
Memory was higher in each pair, while the heap's goal moved by 2% at most. We did not find why.
