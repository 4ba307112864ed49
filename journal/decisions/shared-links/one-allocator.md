# One allocator, whose tallies carry their age

**The problem.** `bwe/share` had three ways to share out a link: with every relay heard, without, and for viewers with no address in common. The second was six files, with three separate counts of who is unheard.
Of 153 generated crowds of up to 60 viewers (`search --crowds`, seeds 1-176), 41 broke a promise. Over half of those had no common address, though under a third of the crowds did. And one inspector's wall was taken for a crowd.

Figures are the simulator's unless they say otherwise. "Breaks" means any promise. Each "after" was taken as its step went in, and not all were repeated at the end.

## Tallies that carry their age

A silent relay's tally now stays, and grows stale (`share/age.go`). Each tally has one running count of moves: arrivals by failover, less those who left without a goodbye.
The unheard are the stale tallies' viewers, less the moves since. That replaced the roll, the unheard claims and the turnover of a relay that is apart, and it is the same whether one relay is unheard or all are.

Stale tallies also give every relay the same list of relays. So those that cannot hear each other now take turns by the clock. When a relay is heard again, the share that ramps have read stays, and the capacity follows the true size.

| Twin, with all relays cut apart: breaks, of 21 seeds | Before | After |
|---|--:|--:|
| `site-grows-and-nats-returns` | 19 | 0, and 3 of the next 30 |
| `site-shrinks-and-nats-returns` | 17 | 0, and 0 of the next 30 |
| `crowd-grows-fast-without-nats` | 14 | 2 |
| `fair-queue-long-without-nats` | 11 | 5 |
| `site-regrows-after-a-failover` | 10 | 10 |
| `site-guessed-allowance` | 2 | 1 |

The first three are rarer, and still open. `fair-queue-widens-without-nats` breaks as often as it did, and its good picture fell from 89% to 85% (11 seeds): we dropped the rule by which heavy members noticed a wider link during a hold.

**What could not go.** The hold: if each relay made its own weights average one at once, those with more than their part of the leftovers would give them back at every cut, and tests demand that layers stay.
And `wake.go`: a relay that wakes reads old reports as new, so its tally is fresh by any clock, and wrong.

**When is there no time to take turns?** This took four tries. `crowd-doubles` needs haste, and the other two must not have it.

| Haste if | `crowd-doubles` | `crowd-grows` | `crowd-grows-fast` |
|---|--:|--:|--:|
| what is reserved is a tenth over | 1 of 11 | 1 of 11 | 3 of 11 |
| that, and those who wait their turn hurry too | 0 of 21 | 4 of 21 | 13 of 21 |
| many lost a layer, or a quarter of those here are new | 0 of 4 | 0 of 21 | 12 of 21 |
| **many lost a layer, or half of all would be new if each relay had as many** | 0 of 4 | 0 of 21, for `no_lockstep` | 2 of 21 |

## Viewers with no address

Traces of a dozen broken crowds showed four causes, and none was in the allocator.

- **A group was renamed by every reading.** One odd reading took a viewer out. It then padded past the end of its crowd's ramps, read 9 to 12 Mbps, and took the top layer. Now the octave is only where a crowd meets. Members stay until they dissent, and a group merges into a larger one that reads alike.
- **A failover lost the group.** The proof now carries it, in spare values of a byte that it had, so no packet grew.
- **With one or two holders of leftovers, no poll had a majority**, since only theirs counts behind a fair queue and three had to agree. All were then excluded, one by one.
- **The level was taken for the share**, though some were still sent far more. So members went by their own readings until three agreed, which took 35 s. The video above the level now counts, and the group allots from its first reading, as one at an address does.

These went in together, so we cannot say what each gains alone.

| Breaks, of 21 seeds; mean kbps | Before | After |
|---|--:|--:|
| `crowd-with-no-address` | 1; 448 | 0; 612 |
| `eight-with-no-address` | 17; 1,825 | 5; 1,931 |
| `policer-widens-with-no-address` | 13; 582 | 1; 741 |
| `no-address-grows` | 5; 1,678 | 3 of 31; 1,773 |

`no-address-grows` stayed at 5 of 21 until members watched each ramp from its start: newcomers had filled the link before it reached the older members' video.

## One address

**A wall.** Thumbnails compete with nobody, and nor does a session that has sent no report for 400 ms. In Chromium, on `steadycast demo`, a wall of three was loaded seven times.
Its large picture had the top layer after 5.1 to 8.5 s before, and after 1.5 to 2.2 s now, counted from the start of loading.

**A few private links.** Padding in proportion to layers makes any links read alike, and light members who stop at their edges agree with anything.

| `few-at-one-address`, step by step | Breaks |
|---|--:|
| Before | 12 of 101 |
| After a ramp with no majority, all pad alike | 6 of 101 |
| Three or more must first read alike, and no leftovers go out until then | 3 of 201 |
| Those who are left in the pool must be unanimous (dropped: small true crowds went from 23 broken to 26, of 109) | 4 of 301 |
| **All at the address must be unanimous, or one must have had more room alone** | 1 of 301 |

`crowd-on-a-fair-queue` then held on 601 seeds of 601. We did not trace which step mended it.
So it was with `fair-queue-widens-without-nats`, where relays hear each other. It broke some promise on 5 of seeds 1 to 20, and now on none of 171 to 220. `right_layer` holds on all 221. Its twin is still open.

## On seeds that nobody had run

| | Before | After |
|---|--:|--:|
| `search --crowds`, seeds 1001-1060: break | 12 | 7 |
| The same: good picture; frozen | 97.6%; 0.07% | 96.6%; 0.62% |
| `latecomers-with-no-address`, `right_layer` | 6 of 250 | 1 of 250 (seeds 9001-9250; 9187 is not traced, nor is 9261, which also breaks a promise) |
| The same, any promise | 8 of 250 | 4 of 250 |

The later build also has that day's changes to single viewers. Nearly all of the added frozen time is one crowd, now `narrow-with-no-address`: a viewer who never found the others kept the top layer, and no ramp could be read through its queue ([since mended](../../bugs/shared-links/stragglers.md)).
On the survey's own seeds, before the two mends below, 9 crowds of 120 broke, against 8. `crowds/download` fell from 98.2% good picture to 94.1%, by one case beside BBR.

## What failed, and wrong guesses

- **Narrow links with no address** were eight of the twenty such crowds that still broke. We guessed that they never find each other, and matched one viewer's delay to another's probes ([the diff](one-allocator-narrow-links.diff)).
  Seven of the eight still broke. They do find each other, but the base layer alone takes 90% of the link, and they freeze all the same.
- **A member who had dissented padded at the ramp's own rate**, at any address. Behind a fair queue it then never read as the light members did, and two of the survey's large crowds broke. That now holds only among a few.
- **A suspect outlasted one odd reading** whenever it had had peers. Like private policers that had just widened were held for three more ramps (`policer-after-a-dip`). Its peers must now have evidence of sharing.

## What is left

Most generated crowds that break are wrongly measured, and no allocator can mend that. A policer or a fair queue drops other constant traffic, so the link reads too wide. On/off traffic comes between ramps. A link that the base layer all but fills cannot bear a ramp.

## Scattered readings behind a fair queue

`crowd-on-a-fair-queue` later broke `no_lockstep` on seeds 186 and 267. In both, all the heavy members found the link full soon after their climb, but at levels too far apart for a majority.
That undid a capacity of 9.9 Mbps that had yet to settle, and a second such ramp put them out of the pool. On seed 186 the two who were left then read 1.3 Mbps, and all gave their layer back at once.
Such a ramp is now passed over, if its median bears out what a quorum of eight or more has read. The first try asked for two readings, and mended only seed 186.
