# Recovery as a property

`TestEverythingComesBackAfterABadSpell` makes up a bad spell (`search.Spell`), follows it with calm, and wants every viewer on the right layer within 30 s. [The lab](../../../docs/reference/lab.md) says how to run it.

**What is asked.** The layer is the one that `right_layer` asks for, but only if its keyframes can be on time with 50 ms to spare, counting round trips as the relay must ([bug 61](../../bugs/layers/bug-61-too-far-or-too-large.md)).
A camera that ignores requests adds its keyframe period to the 30 s. A gap of over a second counts as having no picture; so does a picture of under half the frames. Lesser freezes are not judged here.
Where not even the base layer's keyframes can be on time, no picture is asked for: 41 of 849 viewers in the first 375 cases.

**What is left out, and why.**

| | |
|---|---|
| Loss and jitter that come and go | No scenario can say that. They are mild and stay, and outages stand in for them |
| Silences of hours | Each takes seconds to run. `TestThePictureComesBackWhicheverLinkWasDownAllNight` and two pinned scenarios have them |
| More than five viewers on a link | `search --crowds` has those, and they have known bugs of their own |
| More than 70 ms one way, and `--max-asymmetry` | Bug 61 |
| Hops, and two encoders at once | A case has one camera. `rivals_test.go` has the second |

**It finds the old dead ends.** Before bugs 32 to 43 were mended, 17 of the first 500 cases were stuck for good. With bug 33's fix taken out again case 227 is, with bug 37's case 145, with both halves of bug 32's cases 94, 158 and 212, and with bug 34's wait for a keyframe case 1470.
Bug 34's other dead ends were not found in 260 cases, and have scenarios of their own: the generator draws no base layer under 150 kbps.

`make test` runs those, the cases of later fixes, and the first 51 but for 3, 9, 20, 22, 36 and 37, which hold as they are but were late with some other luck.

| Cases | stuck for good | back too late | fine | a late, undecodable or doubled frame |
|---|--:|--:|--:|--:|
| 1 to 2,000, at first | 19 | 45 | 1,936 | 0 |
| 10,001 to 12,000, after the fixes below | 15 | 52 | 1,933 | 0 |
| those of them in which the worst viewer is on UDP | 3 | 14 | | |
| 20,001 to 22,000, after those for policers and buckets too | 7 | 56 | 1,937 | 0 |
| 22,001 to 24,000, with a judge that refuses a slide show | 12 | 59 | 1,929 | 0 |
| 30,001 to 32,000, before the fixes for a WebSocket's policer, short queue and window | 6 | 50 | 1,944 | 0 |
| the same, after them | 3 | 48 | 1,949 | 0 |

Between the first two, crowds of three and five began to join one by one. So the fixes hardly show in the sums: each mends a few cases in thousands, and most of what fails needs no spell at all.

**What it found, and is mended:** [a restart on a starved link](../../bugs/layers/a-restart-while-a-link-is-starved.md), [ramps that end too late](../../bugs/shared-links/a-crowd-whose-ramps-end-too-late.md), [a far crowd](../../bugs/shared-links/a-far-crowd-after-a-dip.md),
[three rhythms of keyframes](../../bugs/layers/keyframes-that-keep-a-rhythm.md), [a longer route](../../bugs/layers/a-longer-route.md) and [a dip between relays](../../bugs/failover/dark-after-a-dip-between-relays.md).
Then [a WebSocket behind a policer](../../bugs/tcp/a-websocket-behind-a-policer.md), [buckets that hide a limit](../../bugs/layers/a-bucket-that-hides-a-limit.md) and [probes that keyframes cut](../../bugs/layers/probes-that-keyframes-cut.md).
Then, on a WebSocket, [a policer under the layer](../../bugs/tcp/a-policer-under-a-websockets-layer.md), [a short queue](../../bugs/tcp/a-websocket-behind-a-short-queue.md) and [a window too small for a keyframe](../../bugs/tcp/a-window-too-small-for-a-keyframe.md).

## What is left (open)

`TestNobodyStaysStuckAfterABadSpell` and `TestEveryBadSpellIsOverInTime` are expected to fail. These were looked at; no fix was tried, unless a link says so.

| What goes wrong | Cases | Needs a spell |
|---|---|---|
| A WebSocket behind a thin policer is dark for a second or more, now and then | 10054 | not known |
| One on a lossy link stays low or freezes; so do several on one link | 92, 2629, 477, 21072, 21299 | no |
| One whose link is just at a thin layer's edge stays under it | 1710 | no |
| Behind a shaper whose rate is read 2% high, a layer is kept that takes 85.3% of it | 10242 | no |
| Viewers with little time to spare are dark, since [each base keyframe waits behind another layer's](../../bugs/publishers/a-base-keyframe-behind-another.md) on a tight uplink | 11597 | no |
| A top layer whose keyframes just fail is tried again and again, and each failure costs the middle one too | 11499 | not known |
| Large keyframes freeze the picture for a second or more, now and then, on a tight link or uplink | 968, 1078, 1709 | no |
| A crowd is late without NATS, though no longer stuck ([bug 44](../../bugs/shared-links/bug-44-a-crowd-without-nats.md)), and so is a far one | 21207, 21322, 2218 | yes |
| A far WebSocket with rare loss is low for minutes, alone or beside another: [three spells, traced](../../bugs/layers/three-bad-spells.md) | 31071, 31726 | no |
| After a restart all layers make their keyframes together, and [a viewer on a thin link freezes, though it no longer stays dark](../../bugs/layers/three-bad-spells.md) | 31700 | not known |
