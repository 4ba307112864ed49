# A restart on a forbidden layer, in a crowd that had overfilled its link (open)

**How it shows.** In `restart-in-a-crowd`, 29 viewers with no address in common share a fair queue of 66.6 Mbps. After a relay is killed, five restart on the top layer, and `safe_restart` says that their link forbids it.

**It is not the restart.** Those viewers had had that layer for 40 s or more. Two others climbed 1.4 s before the kill, which took the video from 80% to 85.8% of the link. Above 85% every layer over the fair share is forbidden, so the same run breaks `right_layer` for 24 viewers.
No frame was late or wrong, and the checker is right by its rule.

**Cause.** The crowd is not all in one rate group. Those who took the top layer while the link was still empty read ramps at their own rate, 3.2 Mbps, where the rest read 1.97. Six of them form a second group, and about five are in none.
The large group reads the room that the others' video leaves, and fills 85% of that. Nobody keeps the 15% that belongs to the others' share, so the whole can reach 89%.

**How often.** Of 24 other seeds, four break `right_layer` for about 20 viewers, and none breaks `safe_restart`, which also needs a fault within such a spell.

| Option, none of them run | Why not |
|---|---|
| Restart a layer lower in a crowd | The link would still be overfilled before the fault, and every failover would cost a layer |
| A rate group fills less than 85% | Any margin is a guess at how many are outside it, and costs crowds that are whole |
| Merge groups that find the link full in the same ramp, whatever they read | So do viewers on like links of their own. It needs a test that tells them apart, such as a ramp that only one group takes |

The last would be the fix. Until then, a site that is named in `--sites` has one group.
