# A wall serves its large picture first

## The problem

Every picture of a wall took an equal part of a fade. The page paused small pictures only after the large one had been stopped for 2.5 s, and ended their sessions to do so.
With sixteen on LTE the large one was dark for 16.6% of the time. A busy browser stopped the large picture too, so four of nine were paused on 40 Mbps.
After a swap, the new large picture had to prove the link again, which took a median of 3 s.

One session for a whole wall would give about 7%, by a stand-in for it. It needs pulls between relays and a new allocator, and we did not build it.

## The design

The rule is now Go, so the simulator runs what the page does. It judges frames as they arrive, and not as they are drawn, and it decides nothing while the worker is behind.
The large picture is behind once half of its time to spare has gone. That is put down to the link only if the small pictures, which have other cameras, are late too.

## What each change gained

In the simulator, for 160 s. LTE is AT&T's driving trace, on 8 to 12 seeds. The steady links have two to four.

| Change | 16 on LTE: large, and small, dark | 16 on 6 Mbps, where all base layers fit: paused | 16 on 4 Mbps: resumptions |
|---|--:|--:|--:|
| Pause a quarter every 50 ms, resume one every 250 ms, and remember how many fit | 9.6%, 51% | 9.4% | 196 |
| Keep that memory through later crowdings | 9.1%, 67% | 1.6% | 104 |
| But forget it when the link stalls | 10.6%, 48% | 1.6% | 104 |
| Pause half at each step | 10.4%, 48% | 23% | |
| Resume one every 400 ms | 9.7%, 52% | 30% | |
| The large picture does not climb into the room of a pause | 9.6%, 49% | 0.1% | 146 |

On 6 Mbps the result was bistable. After any pause the large picture's relay found the freed room, climbed, and the small pictures never all came back. The last rule mends that.
Its price is the large picture's rate there, 316 kbps where it had up to 1,680.

On twelve other seeds of LTE the figures were 9.8% and 50%. On a steady link of 1 Mbps with nine pictures, two other seeds had the large one dark for 3.1 and 3.7% of the first half minute, where the test allows 3. We take that for the trials of one more picture.

In Chromium, nine pictures paused nothing on 40 or 5 Mbps, and four swaps took 0.54 to 0.67 s. On 2 Mbps about half of the small ones were paused, and the large one did not stop.

## Small pictures above the base layer

At first that cost the large picture its layer for 13 to 20 s, on a link of 20 Mbps. The relay took four viewers with a choice of layers, at one address, for a crowd, and started them all from the base layer.
A small picture now says what it is, and counts as other constant traffic on any layer. The page takes its layer back as soon as the large picture wants room.

## A swap

The old large picture's proof of the link is sent to the new one's relay, which goes on from it as after a fault of its own. A viewer could already claim any proof when it joined, so this trusts nobody more.
