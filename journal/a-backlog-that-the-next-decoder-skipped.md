# A delayed viewer lost the backlog that the next decoder skipped

**Found by** an independent test of the clients. After a stall of 4 s at a recording agent, a viewer with a delay of 10 s lacked 77 frames.

**Cause.** A silence of 3 s ends the decoder. The next went on from the newest picture, spent more on learning the rate, and its encoders left out what came in a rush.

**Fix.** While a delayed viewer could use them, it goes on from where the source stalled, at the rate that was known. A backlog that shrinks waits for room in the encoders.
To keep the decoder for as long as the viewer's delay would have been simpler, but would put off every call to a source that is really gone.

**Test.** `TestADelayedViewersDecoderGoesOnFromWhereItsSourceStalled`.

**Cost.** Live viewers wait while that backlog is encoded.

**What is left.** That viewer still lacked 26 to 35 frames in three runs, and 91 in one on a busy host. Where the agent was watched, it had encoded most of them. The rest is untraced.
