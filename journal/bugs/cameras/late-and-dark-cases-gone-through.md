# Late pictures and dark sources that stay as they are

Each known case of a late picture that is shown, or a healthy source that stays dark, was gone through again. These were not changed.

| Case | Why |
|---|---|
| A backlog ends its connection, and the next has new timestamps | A pilot who was out of range sends the same. The link's own queue is in the new round trip. To carry the debt over darkens that pilot for good |
| A source with no timestamps stays behind its count | One that paused, or left pictures out, sends the same bytes at the same instants. Only a queue before our own decoder can be seen, and [that is counted](a-queue-before-a-pipes-decoder.md) |
| NTP slews a source's clock; a wall clock is set back with no date | A probe times only our link. A queue in or before the sender leaves it short, so a short round trip does not clear a backlog, and the tests of creeping and upstream backlogs forbid forgiving it. Showing such a picture with no age would take a fourth basis in every client |
| A late `udp://` sender is restarted within 3 s on its old socket | A forwarder with a queue sends the same |
| A WHIP handshake was held up twice, and the encoder repeats nothing | A STUN check from the relay could time it again. The relay is ICE-lite and sends none; that is the next thing to try. Hanging up would cost an encoder that is truly far its delayed viewers |
| H.265 with intra-refresh | x265's refresh is not exact, so no picture after a loss is ever proved whole |
| A machine is paused with its clocks | Nothing in the process sees it until a peer answers, which [is used](../../decisions/ages/ask-through.md). A host's clock device needs privileges that the units drop, and a virtual machine to test on |
| Plain WHEP over TCP | Both cures [were built and measured](../tcp/tcp-sent-stale-frames-again.md#tried-and-left-out), and left the player dark or low for good. To refuse TCP would darken every such player behind a firewall |

The [handshake](../publishers/stock-encoders-dark-until-restarted.md) and some of the [clocks](../ages/clocks-that-left-a-source-dark.md) have been mended since.

One case has gone by itself. A restarted camera's clock could fall just within a viewer's old bound, but a Pong now names its timeline, and a new one drops the bound.
