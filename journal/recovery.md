# Recovery as a property

`TestEverythingComesBackAfterABadSpell` makes up a bad spell (`search.Spell`), follows it with calm, and wants every viewer on the right layer within 30 s. [The lab](../docs/lab.md) says how to run it.

**What is asked.** The layer is the one that `right_layer` asks for, but only if its keyframes can be on time with 50 ms to spare, counting round trips as the relay must ([bug 61](bug-61-too-far-or-too-large.md)).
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

Between the two, crowds of three and five began to join one by one. So the fixes hardly show in the sums: each mends a few cases in thousands, and most of what fails needs no spell at all.

**What it found, and is mended:** [a restart on a starved link](a-restart-while-a-link-is-starved.md), [ramps that end too late](a-crowd-whose-ramps-end-too-late.md), [a far crowd](a-far-crowd-after-a-dip.md),
[three rhythms of keyframes](keyframes-that-keep-a-rhythm.md), [a longer route](a-longer-route.md) and [a dip between relays](dark-after-a-dip-between-relays.md).

## What is left (open)

`TestNobodyStaysStuckAfterABadSpell` and `TestEveryBadSpellIsOverInTime` are expected to fail. These were cut down and looked at; no fix was tried.

| What goes wrong | Cases | Needs a spell |
|---|---|---|
| A WebSocket behind a policer keeps too high a layer, or tries it again and again ([bug 52](bug-52-a-forbidden-layer-behind-a-policer.md)) | 917, 1530, 1114 | no |
| One behind a thin policer loses its connection every few seconds. Each time it takes its last session for a neighbour, and pads a ramp | 82, 114, 431 | no |
| One behind a short queue or on a lossy link stays low or freezes ([bug 34](bug-34-other-ways-to-stay-low.md)); so do several on one link | 921, 1405, 4636, 92, 2629, 477 | no |
| A far one never has a picture if the base layer's keyframes are 32 kB | 11590 | not known |
| One whose link is just at a thin layer's edge stays under it | 1710 | no |
| Over UDP a policer with jitter, a shaper, or a policer that fell and kept its bucket, carries a layer that takes over 85% of it. The picture is whole | 185, 10242, 11987 | the last |
| On a link of 400 kbps, with a large keyframe every second, probes stay too small to lift an old limit | 10319 | yes |
| A top layer whose keyframes just fail is tried again and again, and each failure costs the middle one too | 1168, 11499 | not known |
| Large keyframes freeze the picture for a second or more, now and then, on a tight link or uplink | 968, 1078, 1709 | no |
| A crowd stays low without NATS ([bug 44](bug-44-a-crowd-without-nats.md)), and a far one is late | 4561, 11099, 2218 | yes |
