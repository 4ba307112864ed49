# Bug 7: TCP junk closed the sieve, and STUN indications passed it

Found by the security review.

**How it showed.** With no token, 2,000 TCP connections a second of 64 zero bytes each left 0 of 20 sessions opening over UDP.
A flood of STUN Binding Indications never turned the sieve on, and a viewer got 189 frames of 239.

**Cause.** The sieve was driven by the counts of dropped datagrams. Those include what no sieve can lessen, which closed it all the way,
and left out indications, which passed for keepalives from anywhere.

**Fix.** It is driven by the datagrams on the UDP port that it could have stopped: those from an address that is no session's, whatever they hold.
The same mistake had three siblings:
- Junk from a session's own address closed the sieve too. It is no longer counted.
- A flood from a session's own address passed it. A session now has a share of the loop (`transport/share.go`), and beyond that is sifted like a stranger.
- Each TCP connection of a stranger's gave the loop 32 datagrams to decode. It now gives two, each only once the loop has seen the last.

**Cost.** Whoever forges a session's address and port, at over 40,000 datagrams a second (3,000 of the largest STUN), now costs that session
its own packets. Before, it cost all sessions theirs at a higher rate. `dropped_packets_total` has a new reason, `excess`.

**Tests.** `TestOnlyWhatASieveCouldStopCountsAsAFlood`, `TestASessionThatFloodsIsSiftedLikeAStranger`, `TestASessionsOwnAddressHasABoundedShareOfTheLoop`.
On real sockets, `TestATrickleOfJunkOverTCPKeepsNobodyOffUDP` (20 of 20 open), `TestAFloodOfSTUNIsSifted` and `TestAFloodOfSTUNOverTCPHarmsNobody`,
in which the bystander now misses no frame.

**Left.** Nothing but the kernel limits how many TCP connections strangers open a second.
