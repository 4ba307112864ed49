# Named sites, and a shared budget

**The problem.** [The beat](shared-uplinks.md) finds out by trial who shares a link and what it carries. Trials cost padding,
they can break pictures on a thin link, and behind a policer they say little. An operator often knows both answers.

## The design

A site is a name, address ranges and perhaps a capacity. Its addresses alone tell each viewer that it is in a crowd. With a
capacity, `internal/bwe/site` shares the link out.

- **A tally a second from each relay**, for each site where it has viewers: six numbers, however many viewers those are.
- **No leader.** Each relay works out the same max-min fair share from the same tallies. Only the leftovers need agreement, and
  for those the relays that are able to act take turns of 500 ms by the wall clock. So nothing is elected, and nothing handed over.
- **An allowance is a ceiling, and no more.** The viewer still proves its room on the beat. The other way, to send what the sums
  allow, would need no padding at all. It was not built: when `office.yaml`'s link is halved the sums are wrong for 100 s, and
  something would have to do the beat's work anyway. As a ceiling, a wrong capacity needs no code.
- **Slow links give their part back.** Room that a viewer has not taken in 20 s goes to others, and so it is allowed no more than the fair share.
- **A failover moves nobody.** A viewer keeps the layer that it brings. An excess must last 3.5 s before any is taken back, and room 7.5 s before any is given.
- **Without NATS** allowances and the fair share stand still for five minutes. Then each relay guesses from its own viewers, as does one that never heard the others.

## Beat against budget

`steadycast search --crowds --seeds 1-132 --told nothing`, `addresses` and `capacity`, at `2704354`. The capacity told is the link's
at the start, so it is wrong wherever there are steps or other traffic. Each cell is the runs with no violation, the mean of the
worst 1%, and padding.

| links | runs | told nothing | addresses | capacity |
|---|---|---|---|---|
| all | 132 | 79, 95.4%, 8.9% | 88, 96.7%, 6.9% | 107, 96.3%, 4.1% |
| drop-tail | 62 | 41, 96.7%, 7.6% | 48, 97.8%, 5.5% | 51, 97.0%, 4.6% |
| CoDel | 24 | 19, 98.2%, 7.8% | 18, 99.4%, 5.6% | 20, 97.3%, 3.6% |
| FQ-CoDel | 27 | 14, 93.8%, 7.8% | 15, 93.9%, 5.4% | 21, 94.5%, 3.0% |
| policer | 19 | 5, 89.9%, 23.5% | 7, 93.8%, 23.0% | 15, 95.5%, 2.6% |
| barely enough for base | 19 | 8, 91.6%, 9.0% | 11, 94.1%, 6.3% | 16, 92.0%, 3.3% |
| no twist | 12 | 6, 98.0%, 8.2% | 8, 99.6%, 6.3% | 12, 100.0%, 3.6% |
| TCP in the queue | 12 | 6, 93.5%, 6.4% | 7, 97.1%, 5.6% | 8, 98.7%, 3.5% |
| steps in capacity | 12 | 6, 98.4%, 8.4% | 7, 99.0%, 5.8% | 6, 88.5%, 4.1% |

Knowing the addresses is worth having by itself. Much of what goes wrong in a crowd is done by those who do not yet know that they are in one.
Knowing the capacity halves the runs with a violation, and the padding. It loses where the link *grows* past what was told, since
the relays obey. Neither replaces the beat, which needs no operator, so both stay.

On `office.yaml` seed 5 (`82ae490`), told 900 Mbps, no promise broke and video filled 81%, as it does untold. The slowest viewer had its
layer in 10.4 s. Padding was 5.4% against 5.6%: the number is wrong for a fifth of the run, and the beat then works as hard as ever.

`crowds/sites.yaml` has a policer, a capacity told twice too high, clocks seconds apart, a relay killed and NATS down. It held in
`sim` on seeds 1 to 4, and in `drill` on four real relays: worst 1% 99.89%, padding 4.2%.

## Clocks

The beat and the turns need relays within about 20 ms of each other. They do not need the true time, so each relay asks the first
by address every 2 s. The answer bounds the difference to within the round trip, with no guess at which way took longer. A clock
that is surely over 10 ms out is corrected, and the operator is shown by how much. With clocks spread over 4 s and its capacity told, `crowds/floor.yaml`
filled 80% of its link. A median of all clocks would stand one bad clock better, but only agreement matters here, and a median
needs every pair to talk.

## Ghosts

An outside check cut a relay off from hearing its viewers, and two viewers at a named site then fell below their fair share. The relay went on counting
those who had left it, for longer than an excess is waited out. A viewer whose lease has lapsed now takes no room. On
`regressions/site-cut-one-way.yaml --seeds 1-10`, 15 violations became none.

## Allowed, and not counted

The same check later saw a site over 85% for 4.9 s, after two pauses that overlapped. We blamed the cure for the ghosts, and were wrong: in 240 simulated runs of
overlapping faults and outages no site went over. The record held the answer. The two viewers who climbed were on a relay that had first met the site 55 s before, while NATS was down.
Knowing only its own two viewers, it would have allowed every arrival the top layer, and only the beat held them back. Unused allowances count as free, so nothing
looked wrong when NATS returned. Then the pauses emptied the link for a second. That is inferred, since relays do not log allowances; but with such an outage put first,
one simulated run in 42 went over in the same way (`regressions/site-guessed-allowance.yaml`), and none does now.

There were three ways for a viewer to be allowed room that nobody counted. Each has a test in `internal/bwe/site` that failed before.

| the way | now |
|---|---|
| A guess made without NATS outlived the outage. | A guess lasts one turn. And a relay listens from its first standby at a site, so it seldom has to guess. |
| Leftovers that went unused were given to another, and stayed allowed. | They are withdrawn. |
| Viewers between two relays were in no tally, and their room was given away at once: 271 Mbps of 225 in the test. | Room must outlast any failover (`site/hindsight.go`). |

To count each viewer exactly once, tallies would have to name viewers, and grow with them. We did not build that: a sum that is wrong for a bounded time can be waited out.
The wait was 6 s at first, which a test of two failovers in a row outlasted.

`search --crowds --told capacity --seeds 1-66`, before and at `abe1112`:

| | runs with no violation | worst 1% | changes a minute | kbps | padding |
|---|--:|--:|--:|--:|--:|
| before | 54 | 96.2% | 0.45 | 1,124 | 4.2% |
| after | 56 | 96.8% | 0.39 | 1,118 | 3.8% |

On `crowds/sites.yaml --seeds 1-42`, four seeds broke `right_layer` before and four do after, with 8 and 12 violations.

## Not done

- Newcomers get their fair share at once, while the leftovers that must make way are taken back after 3.5 s. A site can be over 85% for a second or so between. That is what we read on those seeds.
- A relay that serves on while it alone is cut off from NATS drops out of the others' sums [after 5 minutes](../../bugs/shared-links/a-crowd-beside-a-relay-that-is-unheard.md).
- A layer that a camera stops for long needs no room, which is given away. When it comes back the site may be over until the excess is taken back.
- Sites are read once, at the start, and nothing checks that all relays were given the same.
- A site inside another counts only toward the inner one's budget.
- Nobody is told that a capacity has proved too high.
