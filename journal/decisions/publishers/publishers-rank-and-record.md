# Publishers with one name: a rank, and one record

**The problem.** "The later start wins" cannot be decided for a stock encoder: one that redials with a new RTP clock sends the same bytes as one that was
restarted. With two GStreamer encoders, red and blue, a redial switched the viewer from one to the other, and nothing said so. Seven tests were expected to fail,
and each better guess had added a type, a file and a way to merge.

## Options

| Option | Outcome |
|---|---|
| Guess better | Nothing to guess from: passing and failing tests feed in the same bytes, and want opposite answers |
| A rank, and no memory at all | Would delete about 630 lines, and twelve passing tests with the orders that they hold for people who set no rank. Not built |
| First wins while alive; newest token wins | The first locks out a restarted drone, and the second swaps cameras at a renewal. Not built |
| **A rank, true names, and the memory in one record** | Chosen |

## The rank

It is one more case in `laterThan`, ahead of all others. The work was in where it may come from.

- **Across a split, a publisher carries word of its rival.** To believe a rank in that word lets any publisher invent one. To drop it leaves each side with its own picture.
  So the relay seals camera, run, name and rank with the cluster secret. The seal has no expiry, so a publisher of that camera can replay it; the security page says so.
- **Ranks are not negative.** An older publisher drops the fields that it does not know, so its rival arrives with rank 0. If that could be *higher* than the truth, both sides would yield.
- **A publisher chooses its own run**, and learns its rival's from a Title. So a publisher is its run *and* its rank, or it could borrow the other's.
- **A firm's issuer may already use `rank`** for something else. Such a token stays good, at rank 0, with a warning.

By itself the rank keeps the order in the three stories that were lost before. In the simulator, with the first publisher ranked highest, no viewer got a frame of another
in 300 seeds of kills, drains, pauses and cuts, or in 150 of splits, half of each without NATS (`go test ./lab/sim -run Rank -rivals 300`).

With three real relays, red at rank 2 and blue at rank 1, once with GStreamer and once with `steadycast camera`:

| Event | GStreamer | Ours |
|---|---|---|
| Blue starts later on another relay, and restarts on a third | red throughout | red throughout |
| Red is killed | blue after 1.9 s | blue after 1.9 s |
| Red is started again | red after 1.0 s | red after 1.6 s |
| Each relay is killed and restarted in turn | blue only while red had no session | red throughout |

## The record

Senders, senders that only the Bus tells of, and remembered encoders were three lists of two types, with three rules for merging. They are now observations in one record
for each camera, with one `merge`. The Bus's answers, keepsakes and the disk share `retell` and `learn`, and one wire form with the old keys.

**A wrong guess: that this would shrink the code.** It is about 25 lines longer, and naming publishers added more. The merging was a small part. Most lines are the grounds on which an
encoder is known again, and the timing of questions, and those are what the kept orders consist of. An encoder's backlog (`arrears.go`) still has a map of its own.

**Another: that the relay which gains the name always knows who had it.** When twins lost their relay together, the next relay had never shown the old holder, and logged nothing.
It now takes the holder from the word that it keeps of stock encoders.

Three expected failures stay, since none is impossible and none states anything false. Viewers could carry sealed word across a split. The other two are the price of the memory.
