# What an age is measured from, and whose frame it is

## The problem

With default settings, RTMP behind a radio that was 2,042 ms old had a green LIVE at 57 ms, and so had a file from last year. Two stock encoders under one name swapped with no word to the viewer.
A source that is always 2 s late sends the same bytes, at the same instants, as a healthy one that began 2 s later. So no better guess could mend the first: what was wrong was to state the guess.

Each timeline now has a basis (capture, arrival or a recording's playing) and a publisher, and every output says them. Nothing is dropped that was not before.

## Where the basis travels

| Option | Outcome |
|---|---|
| A field of the Ladder, and a word more in the Pong | Not built. Every camera's and viewer's packets would grow, and every pinned seed be drawn again, in a change that should alter no decision |
| The low bits of the timeline's number | Not built. An older publisher's number is random, so some would have claimed capture |
| The spare bits of a keyframe's rank | Not built. Older viewers read the whole nibble as the layer, and parity does not rebuild it |
| Spare bits of the Pong's `hasClock`, and the timeline in its SSRC | **Chosen.** Older readers only compare that byte with zero, and older senders' 1 and 1 read as "arrival, of nobody". The reports of 145 scenarios stayed the same (51 larger ones were not run) |

It also suits the logic. No frame is shown without a bound on its clock, so a basis that comes with the bound cannot be lost by itself.

Names are a message of their own, which is left out when there are none. It is binary because JSON can write one character in six bytes, and two long names would then not fit a packet.

## Which timeline a frame is of

No packet of video says. The first thought was to label a frame by the newest Pong. That is wrong for the old publisher's last frames, which may wait for a repair while the new one is announced.
The second was to label it by the bound that admits it, since clocks start at random and a frame passes only within 430 ms of its own. That fails about once in 100,000 changes, and always for two foreign publishers that stamp by the time of day.
So a frame needs both: its keyframe began under the name of the timeline whose bound admits it. Where the clocks read alike, the viewer drops what could be the old one's, and the relay waits for an echo before it sends the new.
With clocks that differ, neither rule does anything.

## `--max-asymmetry`

The credit still decides what is shown, and no longer enters a stated age or LIVE. The cost is that a far viewer who read LIVE now reads NEAR LIVE, and an age of over 400 ms.

## What stays

`ingest/standstill.go` is a guess that can darken a healthy encoder whose time of day is set. It stays, since `TestAPauseOfOurOwnClockPaysOffNoBacklog` needs it to drop what can be shown to be late.

A still of an unproved picture says "captured some time before" the moment it was drawn. The time that its age counts from is the earliest that it can have arrived, so "before" that would not be proved.
