# A delayed viewer lost the backlog that the next decoder skipped

**Found by** an independent test of the clients. After a stall of 4 s at a recording agent, a viewer with a delay of 10 s lacked 77 frames.

**Cause.** A silence of 3 s ends the decoder. The next went on from the newest picture, spent more on learning the rate, and its encoders left out what came in a rush.

**Fix.** While a delayed viewer could use them, it goes on from where the source stalled, at the rate that was known. A backlog that shrinks waits for room in the encoders.
To keep the decoder for as long as the viewer's delay would have been simpler, but would put off every call to a source that is really gone.

**Test.** `TestADelayedViewersDecoderGoesOnFromWhereItsSourceStalled`.

**Cost.** Live viewers wait while that backlog is encoded.

**Two more causes** left that viewer short of about 35 frames, and mending either alone gained nothing. Pictures that had waited for the encoders to start passed for pictures held, which put their dates back: a resumed decoder now learns that only from those which it was waited for.
And the publisher withdrew its layers after 4 s of silence (`stalledAt` in `upload/grace.go`), so that the viewer waited for another keyframe. They are now kept for the whole delay, and it lacks none.

**Without `--record`** the agent hung up after 3 s of silence, and the whole backlog was lost. While somebody watches delayed, it now keeps that connection until another brings video. On the real programs that viewer then lacked no frame: `TestAStalledSourceIsKeptForADelayedViewerThoughNothingRecordsIt`.
The cost falls on a camera that takes one caller at a time, and has stalled for good: it is dark for that viewer's delay, and not 3 s. A first version waited 30 s whatever the delay, which an independent test found.

## Segments are backlogs too

A delayed viewer of HLS or DASH in segments of a second got two thirds of the pictures: 348 of 490, in 81 runs. The recording had them all.
A segment comes as a burst, and a picture waits for its encoder only while the age falls over the last 30. That window began anew only after a rise of 900 ms, which was
chosen to exceed our own longest wait. A segment of a second raises the age by a little less, so the window spanned two segments and showed no fall. The last pictures of a segment are also under 400 ms old, and never waited.

Now our own wait is measured and taken off, so a rise of 100 ms begins a new window. While somebody watches delayed, a burst's young end waits too.
The viewer then got 489 or 490 pictures with no gap, from HLS and from both kinds of DASH template. On a model of segments of a second, the young end alone lets 310 of 600 pictures wait, and both changes all 600.
