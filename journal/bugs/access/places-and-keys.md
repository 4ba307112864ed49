# Places for connections, and the last key

## Who gives way

**The problem.** The media port kept 512 TCP connections that no session had claimed, and refused the next. One address with no token could hold them all,
and no viewer behind a firewall could join. The HTTP port had a limit for each address, but eight addresses, or one IPv6 /56, could still fill it.

| option | why not, or why |
|---|---|
| A limit for each address | An office of 400 needs up to 1,600 places at once. Any limit that allows it lets two addresses take the rest. |
| Drop the oldest | An attacker who reconnects quickly makes everybody old. |
| Drop from whoever holds most | Fair among networks, and compared from /16 or /32 downward, so a prefix counts once. But against five networks or more, the office is the one that holds most. |
| That, and places apart for addresses whose offer was just accepted | **Chosen.** A viewer always shows its token before it connects, so nobody without one competes with it. |

The first two were rejected on paper. `internal/base/connlimit` is the third, and serves the HTTP port too. A place is now given back at the claim, and not up to 300 ms later.
A stranger may also send only 32 datagrams: before, one connection could fill the loop's inbox, which all TCP viewers share.

With 3,000 idle connections to each of two relays, from 64 networks and reopened as they were closed, 400 Go viewers on one address joined at once over TCP.
Before, 140 had a picture within 15 s. Now all 400 had, within 2.7 s. (One run each, on loopback.)

**What remains.** A viewer whose offer came through a proxy, or from another address than its media, has only its network's fair share: 2,048 places divided among
the networks that want them, each needed for a round trip. An attacker behind the viewer's own NAT shares its places, and must open 2,048 connections within that round trip.
On the HTTP port nobody has shown a token yet, so there it is the fair share alone, of 16,384.

## An empty key file

**The problem.** A file that did not parse changed nothing, and an empty one did not parse. So the last key could not be withdrawn. The code had the
opposite fault too: Go's PEM decoder passes over a damaged block in silence, so a file cut off in its second key parsed well, and ended that key's sessions. And a missing
file read as an empty one, which was harmless only until empty meant something.

Now the three are told apart. Empty for 3 s means no keys; `command > file` is empty for as long as the command takes to start, which is why it is not the
usual second. Unreadable, or with a `BEGIN` or `END` line that belongs to no whole key, is an error that changes nothing, is logged each minute, and shows in `steadycast_broken_files`.
We keep the old keys through an error, though one of them may be meant to go, because a slip at a keyboard should not blind every inspector. That is why the alert is critical.

A file cut off exactly between two keys cannot be told from a good one without a trailer of our own, which would stop `cat a.pub b.pub` from working.
