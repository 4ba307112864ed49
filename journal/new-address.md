# When a viewer's address changes

**The problem.** Video may not go to an address until it has answered a challenge, or a forged packet could aim a stream at anyone.
So a change costs four one-way trips: to be heard, to challenge, to answer, and to send. From about 40 ms one way that was a
freeze, and the largest cause of broken promises in [the search](fault-search.md).

We expected [the frame in hand](playout-delay-in-the-go-viewer.md) to cure it. It took 72 schedules with such a freeze on a clean
link to 66. By the time of the proof the missed frames were too old. The relay sent them all the same, heard that they were late,
and only then asked for a keyframe.

The round trip of the challenge is now used (`feed/moved.go`):

- The shell says when it first hears the new address, and the feed stops sending to the old one.
- If what was missed will be too old by the proof, a keyframe is asked for at once. It is waiting when the proof comes.
- What went to the old address is written off. It is no queue, and no loss of the link's.

With 36 viewers on 5 to 60 ms, each moving every 20 s for 100 s, seeds 1-4 had 229 freezes with a median of 375 ms. They have 57,
of 260 ms. `regressions/new-address.yaml` keeps the case.

What still comes from the old address is no second move. It used to hold the feed in the middle of that keyframe, when reports were read late or the old path was the slower
(`regressions/new-address-read-late.yaml`).

An address that never proves itself holds the feed once in 10 s, for two round trips and 100 ms.

**What is left**, in the cases that we read: a second change before the first is over, and a change just after a keyframe, when
[the ration](../internal/keyframe/keyframe.go) allows no other for 330 ms. Sending a little to an unproved address, as QUIC does,
would not help: three times a report is not one frame.
