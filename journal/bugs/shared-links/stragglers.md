# A viewer who takes its crowd for a download

**The problem.** In `narrow-with-no-address` the base layer takes 86% of a link whose 46 viewers have no address in common. After [the allocator's redesign](../../decisions/shared-links/one-allocator.md), its good picture fell from 98.5% to 63.9%. All figures are the simulator's.

**A wrong guess** was that a new rule had done it. On seeds 1-10 the old allocator is the worse, with 93.4% against 95.8%. Seed 1019 was a lucky one for it, and an unlucky one for the new.

## The cause

By 40 s, 43 viewers were in one group, on the lowest layer. The other three had come while the queue stood, and took it for a download's. Three rules then kept them out.

- A download ends a suspicion of neighbours, and entitles a viewer to half the link. The crowd had nothing to give way with, so a quarter of their packets were lost. One held the top layer through that for over a minute.
- No ramp can be read through a full buffer, so the group never settled, and only a settled group's members were compared with outsiders.
- That comparison needs eight moves of the delay in 4 s, and a full buffer is flat. The delay of the one on the top layer matched that of all seven members on its relay, but had moved five times.

## The mend

`share/straggler.go` joins a viewer to the crowd, on the lowest layer, if it sees a download, loses over a tenth of its packets, and has the same delay as a group's member who also does. One move is enough then.

| Good picture | Seed 1019 | Seeds 1-10 | Seeds 5001-5016, run only at the end |
|---|--:|--:|--:|
| The old allocator (`933b63e6`) | 98.5% | 93.4% | |
| The new one | 63.9% | 95.8% | 95.6%, at worst 90.1% |
| Compare with an unsettled group's members too, and no more | 72.4% | | |
| **Heavy loss and the same delay, if it sees a download** | 98.1% | 96.8% | 97.0%, at worst 95.5% |
| The same, whatever it sees | 98.6% | 97.2% | |

The last row only drops the test of `m.elastic`. It gains a little, but also acts on viewers who give way by themselves, and we had no time to see what that costs other crowds.

On the sixteen fresh seeds, `steady` broke in 5 before and in none now, and `right_layer` in 14 and in 11. Some seeds are worse: seed 9 fell from 98.7% to 96.0%, and one of the fresh ones from 98.3% to 97.5%.
The rule never acts in the survey's 120 crowds, in `misleading-addresses`, or on the pinned seeds of `latecomers-with-no-address`.

## What is left

`base_flows` still breaks on every seed, so the scenario stays open. A straggler with no member of the crowd on its relay is not found.
And `capacity/elastic.go` goes on believing in a download through any loss, for as long as the tide is remembered. We did not try to change that, since single viewers beside TCP depend on it.
