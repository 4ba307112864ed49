# A relay answers from the address that was called

**The problem.** Three ordinary networks gave a camera no picture, though it reached the relay's page. Each was set up in network namespaces.

| Network | Cause | Pictures in 8 s, before and after |
|---|---|--:|
| The relay is called at its interface's second address, from behind a stateful firewall | The port was bound to all addresses, so the routes chose the source of each answer | 0, 238 |
| The relay has six bridges for containers, and is called by a VPN | An answer named the first six addresses | 0, 239 |
| The camera has only IPv6, behind NAT64 | It tried only the answer's addresses, which were IPv4 | 0, 239 |

## Where an answer leaves from

| Option | Verdict |
|---|---|
| A socket for each address | Not built. Addresses come and go, a batch would need a system call for each socket, and each would need its own sieve |
| Keep routes by the far address alone, and answer from where the last datagram came to | Not built. A client checks every candidate from one socket, so the source would go back and forth, and a replayed check could move it |
| **The local address is part of a route**, by `IP_PKTINFO` or `IPV6_PKTINFO` | Chosen. It is ICE's own idea of a pair, so the rules for proving and moving a path hold unchanged |

The address is interned, so a route grows by 8 bytes and not 24. A port that is bound to one address asks for nothing, and pays nothing. Only Linux has this.

**The cost.** Batches and segmentation offload are as they were, with one more control message for each train. Four runs of each, in turn, on an idle machine of 32 AMD EPYC cores, with the relay's port on all addresses:

| | Before | After |
|---|---|---|
| `bench --viewers 300`: viewers for each core | 483, 541, 434, 589 | 581, 513, 497, 436 |
| The same with `--mix fleet` | 778, 843, 698, 935 | 835, 804, 789, 688 |
| `BenchmarkWrite`, without and with a source: us for a train of 1 packet | 3.4, 3.7, 3.6, 3.7 | 3.6, 4.1, 4.2, 3.7 |
| Of 3 | 5.0, 5.5, 6.3, 5.4 | 5.3, 5.7, 6.1, 5.3 |
| Of 12 | 9.0, 8.7, 9.0, 8.8 | 8.9, 9.4, 9.4, 9.4 |

So a train costs about 0.3 us more. The bench's medians fell by 1.4% and 1.7%, which is far inside its noise. To leave the message out where the routes would choose the same address would save that, but routes change.

## Which address goes first

ffmpeg's WHIP tries only the first candidate, so a wrong first is worse than none. The connection's local address is not always what the client called:

- A proxy on the relay's machine calls 127.0.0.1 for anybody, and one elsewhere may call a private address. So loopback, and a request with `X-Forwarded-For` or `Forwarded`, say nothing by it.
- Behind a cloud's NAT it is the inner address. So beside `--advertise` it counts only if the request's `Host` names it, or it is public IPv6.
- An address in `Host` that is not the relay's may be a NAT's, which passes UDP, or a balancer's, which does not. It is named, after the usual ones.

A name in `Host` is not looked up: the relay's resolver need not give what the client's did. The Go client knows what it connected to, and checks that beside the candidates.
That costs two checks and a ClientHello, and only where the answer lacks the address.

**What is left.** A stock client that tries one candidate still needs `--advertise` behind a NAT. Through a proxy, by a name, it gets the machine's first address.

**Tests.** `TestVideoPassesAtWhicheverAddressARelayWasCalled`, `TestAPortAnswersFromTheAddressThatWasCalled` and `TestAnAnswerNamesTheAddressThatWasCalled`.
