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

On twelve other seeds of LTE the figures were 9.8% and 50%. On a steady link of 1 Mbps with nine pictures, two other seeds had the large one dark for 3.1 and 3.7% of the first half minute, where the test allows 3. We took that for the trials of one more picture, [wrongly](#three-faults-that-other-seeds-showed).

In Chromium, nine pictures paused nothing on 40 or 5 Mbps, and four swaps took 0.54 to 0.67 s. On 2 Mbps about half of the small ones were paused, and the large one did not stop.

## Three faults that other seeds showed

**Small pictures came back into a growing queue.** On 1 Mbps three fit. The fourth had begun to fill the queue when the fifth was resumed, 400 ms later, and the queue overflowed before a pause could act.
The table has nine pictures on a link that falls to 1 Mbps, over 24 seeds. The second figure is for a steady 2 Mbps, over 4.

| Rule | Large picture dark: mean, and worst | On 2 Mbps: small ones dark |
|---|--:|--:|
| Before | 2.09%, 4.0% | 50% |
| **The next waits until the large picture has had three quarters of its time to spare for 200 ms** | 0.29%, 1.8% | 59%; but 54% against 55% over 12 seeds |
| That, and a trial ends once 40% of that time has gone, and not half | 0.04%, 1.0% | 76% |

The wait is at most 2 s, or a link with jitter would never get its pictures back. Waiting also for the last one's first frame gained nothing that we could measure.
On 24 seeds that we had not worked on, the mean was 0.9% and the worst 4.2%. In that run the first stop, as the link fell, took 2.1 s, and one trial cost 0.8 s more. A trial of one picture too many can still stop the large one.

**A paused picture changed relays**, with two salts of twelve. The full queue dropped its relay's Pongs, and by chance not its standby's. A paused picture now bears with a silent relay for 3 s.

**When the link came back, the large picture fell from the top layer to the base layer and rose again, up to three times.** Each batch of returning pictures brought back the limit from the last crowding, and the batches were seconds apart.
A large picture that is two layers above that limit now shows that the link has widened. It keeps its layer, and the rest come back 400 ms apart. In two runs the wall was whole 3.4 and 16 s sooner.

## Small pictures above the base layer

At first that cost the large picture its layer for 13 to 20 s, on a link of 20 Mbps. The relay took four viewers with a choice of layers, at one address, for a crowd, and started them all from the base layer.
A small picture now says what it is, and counts as other constant traffic on any layer. The page takes its layer back as soon as the large picture wants room.

## A swap

The old large picture's proof of the link is sent to the new one's relay, which goes on from it as after a fault of its own. A viewer could already claim any proof when it joined, so this trusts nobody more.
