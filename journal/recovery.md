# Recovery as a property

`TestEverythingComesBackAfterABadSpell` makes up a bad spell (`search.Spell`), follows it with calm, and wants every viewer on the right layer within 30 s. [The lab](../docs/lab.md) says how to run it.

**What is asked.** The layer is the one that `right_layer` asks for, but only if its keyframes can be on time with 50 ms to spare, counting round trips as the relay must ([bug 61](bug-61-too-far-or-too-large.md)).
A camera that ignores requests adds its keyframe period to the 30 s. A gap of over a second counts as having no picture; shorter ones are left to `base_flows`.

**What is left out, and why.**

| | |
|---|---|
| Loss and jitter that come and go | No scenario can say that. They are mild and stay, and outages stand in for them |
| Silences of hours | Each takes seconds to run. `TestThePictureComesBackWhicheverLinkWasDownAllNight` and two pinned scenarios have them |
| More than five viewers on a link | `search --crowds` has those, and they have known bugs of their own |
| More than 70 ms one way, and `--max-asymmetry` | Bug 61 |
| Hops, and two encoders at once | A case has one camera. `rivals_test.go` has the second |

**It finds the old dead ends.** Before bugs 32 to 43 were mended, 17 of the first 500 cases were stuck for good. With bug 33's fix taken out again case 227 is, and with bug 37's case 145.

**When it was first run,** of cases 1 to 2,000, 19 were stuck for good, 45 back too late, and 1,936 fine. None had a late, undecodable or doubled frame.
`make test` leaves out cases 3, 9, 20, 22, 36 and 37, which hold as they are but are late with some other luck.
