# A second pilot could miss a direction

**Found by** CI, on loaded cores: `TestOnlyThoseWithTheRightDirectAPilotOrReadWhatOneIsSent` waited in vain for both phones to have one.

**The cause, by reading.** The expert is answered as soon as one phone has shown a direction, and that ended the context of all the relay's deliveries. One that had not yet run then chose by chance between queueing the direction and giving up. `e0295162` has the same code.

**The fix.** Each phone's delivery runs for its own 2.5 s, whatever becomes of the request.

**The test.** `TestEveryPhoneGetsADirectionThoughItsSenderHasHadAnAnswer`. The race was not shown on real processes. The fix costs a goroutine for up to 2.5 s for each phone that is slow.
