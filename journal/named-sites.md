# Named sites, and a shared budget

**The problem.** [The beat](shared-uplinks.md) finds out by trial who shares a link and what it carries. Trials cost padding,
they can break pictures on a thin link, and behind a policer they say little. An operator often knows both answers.

## The design

A site is a name, address ranges and perhaps a capacity. Its addresses alone tell each viewer that it is in a crowd. With a
capacity, `internal/site` shares the link out.

- **A tally a second from each relay**, for each site where it has viewers: six numbers, however many viewers those are.
- **No leader.** Each relay works out the same max-min fair share from the same tallies. Only the leftovers need agreement, and
  for those the relays that are able to act take turns of 500 ms by the wall clock. So nothing is elected, and nothing handed over.
- **An allowance is a ceiling, and no more.** The viewer still proves its room on the beat. The other way, to send what the sums
  allow, would need no padding at all. It was not built: when `office.yaml`'s link is halved the sums are wrong for 100 s, and
  something would have to do the beat's work anyway. As a ceiling, a wrong capacity needs no code.
- **Slow links give their part back.** Room that a viewer has not taken in 20 s counts as free.
- **A failover moves nobody.** A viewer keeps the layer that it brings, and an excess must outlast the dead relay's tally.
- **Without NATS** allowances and the fair share stand still for five minutes. Then each relay counts only its own viewers.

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

## Not done

- Sites are read once, at the start, and nothing checks that all relays were given the same.
- A site inside another counts only toward the inner one's budget.
- Nobody is told that a capacity has proved too high.
